// Shorthands for building and checking a variant from text.
#pragma once

#include <map>
#include <string>

#include "base/error.h"
#include "language/frontend.h"
#include "reference/checker/checker.h"

namespace ringcheck::language_test {

using Defines = std::map<std::string, std::string>;

inline Variant variant_of(const std::string& text, const Defines& defines = {}) {
  return {{{"t.ring", text}}, defines};
}

inline Program build(const std::string& text, const Defines& defines = {}) {
  return build_program(variant_of(text, defines));
}

// The message with which `action` is refused, or "accepted".
template <typename Action>
std::string refusal_of(Action action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

inline std::string error_of(const std::string& text, const Defines& defines = {}) {
  return refusal_of([&] { build(text, defines); });
}

// Three lines of declarations, then `more`, then a process on `tx` with this body.
inline std::string in_process(const std::string& body, const std::string& more = "") {
  return "fabric { }\n"
         "host tx { mem x: 0..3; mem buffer[4]: 0..3; } host rx { mem tail: 0..3; mem slot[4]: 0..3; }\n"
         "qp link: tx <-> rx; qp lane[2]: tx <-> rx;\n" +
         more + "process p on tx { " + body + " }\n";
}

// "safe", or the kind of the violation.
inline std::string verdict_of(const std::string& text, const Defines& defines = {}) {
  const Program program = build(text, defines);
  const ReferenceResult result = check_reference(*literal_semantics(program));
  return result.traces.empty() ? "safe" : std::string(name_of(result.traces[0].violation.kind));
}

inline std::string repeated(const std::string& text, size_t times) {
  std::string result;
  for (size_t i = 0; i < times; ++i) {
    result += text;
  }
  return result;
}

}  // namespace ringcheck::language_test
