// `ringcheck conform`: holds an implementation's logs against a variant.
#include "conform/conform.h"

#include <fmt/core.h>

#include "base/memory_limit.h"
#include "cli/interrupt.h"
#include "cli/local_check.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "cli/variants.h"
#include "conform/words.h"
#include "language/length/length.h"

namespace ringcheck::cli {
namespace {

constexpr size_t kMostLogBytes = size_t{256} << 20;

struct ConformOptions {
  std::string file;
  std::vector<std::string> logs;
  std::vector<std::string> defines;
  uint64_t max_states = 20'000'000;
  bool json = false;
};

conform::Answer hold_logs(const Program& program, const conform::Logs& logs, uint64_t max_states) {
  constexpr uint64_t kStatesBetweenLooks = 1024;
  const std::atomic<bool>& interrupted = catch_interrupts();
  ProgressLine progress;
  std::string why;
  uint64_t calls = 0;
  conform::Answer answer = conform::hold_against(program, logs, [&](uint64_t states, uint64_t events) {
    if (++calls % kStatesBetweenLooks == 0) {
      progress.show(fmt::format("{} of {}, {}", with_commas(events), counted(logs.size(), "event"),
                                counted(states, "state")));
      measure_memory();
      if (memory_room_bytes() < static_cast<int64_t>(memory_limit_bytes() / 2))
        why = "the search needs more memory";
    }
    if (states > max_states)
      why = fmt::format("the search passed {}, which `--max-states` raises", counted(max_states, "state"));
    if (interrupted) why = "the search was interrupted";
    return why.empty();
  });
  if (answer.kind == conform::Answer::kIncomplete && answer.reason.empty()) answer.reason = why;
  return answer;
}

ExitStatus run_conform(const ConformOptions& options) {
  limit_memory_for({});
  const Program program = load_program(options.file, parse_defines(options.defines));
  require_fixed_length(program, "`conform`");
  conform::Logs logs(program);
  for (const std::string& path : options.logs) logs.read(path, read_input_file(path, kMostLogBytes));
  if (logs.size() == 0) throw InputError("error: the logs have no event");
  const conform::Answer answer = hold_logs(program, logs, options.max_states);
  print_output(options.json ? answer_json(program, logs, answer) : answer_text(program, logs, answer));
  return std::array{ExitStatus::kOk, ExitStatus::kViolation, ExitStatus::kIncomplete}.at(answer.kind);
}

Action define_conform(CLI::App& app) {
  auto options = std::make_shared<ConformOptions>();
  app.add_option("FILE", options->file, "The variant")->required()->type_name("");
  app.add_option("LOG", options->logs, "The events of its hosts, as JSON Lines")->required()->type_name("");
  add_define_option(app, options->defines, false);
  add_count_option(app, "--max-states", options->max_states, UINT32_MAX / 2,
                   "End as incomplete past this many states (default: 2e7)");
  app.add_flag("--json", options->json, "Print one JSON object, and nothing else");
  return [options] { return run_conform(*options); };
}

const Command kConform("conform", Section::kLocal, "Hold a program's logs against a variant", define_conform);

}  // namespace
}  // namespace ringcheck::cli
