// Shorthands for the tests of the reference checker.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "language/frontend.h"
#include "reference/checker/checker.h"

namespace ringcheck {

inline Program program_of(const std::string& text, std::map<std::string, std::string> defines = {}) {
  return build_program({{{"t.ring", text}}, std::move(defines)});
}

// `path` starts at the top of the repository.
inline Program program_in(const std::string& path, std::map<std::string, std::string> defines = {}) {
  return build_program(load_variant(std::filesystem::path(RINGCHECK_SOURCE_DIR) / path, std::move(defines)));
}

inline Program litmus(const std::string& name) { return program_in("tests/litmus/" + name + ".ring"); }

// Two hosts, tx and rx, with the words x, y and cell[2] each, and a queue pair q between them.
inline Program two_hosts(const std::string& fabric, const std::string& queue_pair, const std::string& rest) {
  const std::string words = " { mem x: 0..3; mem y: 0..3; mem cell[2]: 0..3; }\n";
  return program_of("fabric { " + fabric + " }\nhost tx" + words + "host rx" + words + "qp q: tx <-> rx { " +
                    queue_pair + " }\n" + rest);
}

inline ReferenceResult check_literally(const Program& program, const ReferenceOptions& options = {}) {
  return check_reference(*literal_semantics(program), options);
}

inline Trace shortest_trace(const Program& program) { return check_literally(program).traces.at(0); }

}  // namespace ringcheck
