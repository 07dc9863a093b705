// prove_ring FILE [NAME=VALUE]...: tries to prove a variant by induction, and prints "proved" or why it is
// not. Give MESSAGES=any for every length, effort=N for another budget, forecast=1 to spend that as a job
// does, and explain=1 for the facts that were too weak. The exit status is 0 only for a proof.
#include <fmt/format.h>

#include <ctime>
#include <span>

#include "base/error.h"
#include "induction/prove.h"
#include "language/frontend.h"
#include "language/length/length.h"

int main(int count, char** arguments) try {
  using namespace ringcheck;
  if (count < 2) throw InputError("usage: prove_ring FILE [NAME=VALUE]...");
  std::map<std::string, std::string> defines;
  for (const std::string_view argument : std::span(arguments + 2, count - 2)) {
    const size_t sign = argument.find('=');
    if (sign == argument.npos) throw InputError(fmt::format("expected NAME=VALUE, not '{}'", argument));
    defines[std::string(argument.substr(0, sign))] = argument.substr(sign + 1);
  }
  induction::ProofOptions options;
  if (const auto effort = defines.extract("effort")) options.effort = std::stoull(effort.mapped());
  options.heeds_forecasts = defines.erase("forecast") != 0;
  const bool explains = defines.erase("explain") != 0;
  const Program program = build_program(load_variant(arguments[1], defines));
  require_goal(program);
  const induction::Attempt attempt = induction::prove(program, options);
  if (explains) fmt::print("{}", attempt.details);
  const std::string lengths = has_any_length(program)
                                  ? fmt::format(" from {}={} on", length_name(program), least_length(program))
                                  : "";
  fmt::print("{} (effort {}, {:.1f} s)\n",
             attempt.is_proof() ? fmt::format("proved{}, with {} control states", lengths, attempt.controls)
                                : "not proved: " + attempt.why,
             attempt.effort, static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  return attempt.is_proof() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
