// Prints what seeds reach in the middle of a long proof. A whole value is what one more message adds to its
// count.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "compiler/compile.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "stretch/seed_reach.h"
#include "support/proof_reductions.h"

namespace ringcheck::stretch {
namespace {

int bench(int argc, char** argv) {
  std::string file;
  std::map<std::string, std::string> defines;
  uint64_t rounds = 20;
  uint64_t scout_states = 500;
  CLI::App app("Measures what the seeds of a long proof reach.");
  app.add_option("file", file)->required();
  app.add_option("-D", defines, "NAME=VALUE")->delimiter('=');
  app.add_option("--rounds", rounds)->check(CLI::PositiveNumber);
  app.add_option("--scout-states", scout_states, "A dealer allows 2% of a stretch");
  bool is_careful = false;
  app.add_flag("--careful", is_careful, "As after a false alarm");
  CLI11_PARSE(app, argc, argv);
  const Program program = build_program(load_variant(file, defines));
  const search::MemberSetup setup{
      .model = compile(program, {.reductions = proof_reductions(program, is_careful)})};
  setup.model->optimise();
  const uint64_t middle = final_progress(program) / 2 + 1;
  const SeedReach reach = measure_seeds(setup, {middle, middle + rounds}, scout_states);
  fmt::print("runs {:.1f} a value; seeds {}; states after each round: {}\n", reach.run_states,
             reach.scout_states, fmt::join(reach.found, " "));
  return 0;
}

}  // namespace
}  // namespace ringcheck::stretch

int main(int argc, char** argv) {
  try {
    return ringcheck::stretch::bench(argc, argv);
  } catch (const ringcheck::stretch::Setback& setback) {
    std::fputs(setback.what.c_str(), stderr);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
  }
  return 2;
}
