#include "cli/options.h"

#include <fmt/core.h>

#include <charconv>
#include <cmath>

#include "cli/named_files.h"
#include "cli/times.h"
#include "hunt/random_runs.h"
#include "report/words.h"

namespace ringcheck::cli {
namespace {

// Otherwise "2,4" would be taken for 24, where a sweep was meant.
bool commas_mark_thousands(std::string_view text) {
  for (size_t comma = text.find(','); comma != text.npos; comma = text.find(',', comma + 1)) {
    if (std::min(text.find_first_not_of("0123456789", comma + 1), text.size()) != comma + 4) return false;
  }
  return true;
}

}  // namespace

void add_client_options(CLI::App& app, ClientOptions& options) {
  app.add_option("--cluster", options.cluster, "The cluster's cluster.json")
      ->envname("RINGCHECK_CLUSTER")
      ->type_name("PATH");
  app.add_option("--patience", options.patience_s, "How long to go on trying while no coordinator serves")
      ->check(CLI::Range(0.001, 1e7).description(""))
      ->type_name("SECONDS");
  // Gains a way through a proxy that has no TLS towards the client; no gain in speed was measured. Off, since
  // anyone on the way can read the token. Turn it on only on a network that you trust. See journal/tls.md.
  app.add_flag("--plain-http", options.plain_http, "Use no TLS, and so send the token unencrypted");
}

void add_define_option(CLI::App& app, std::vector<std::string>& defines, bool sweeps) {
  app.add_option("-D,--define", defines, sweeps ? "Set a parameter; NAME=1,2,3 sweeps it" : "Set a parameter")
      ->allow_extra_args(false)
      ->type_name("NAME=VALUE");
}

CLI::Option* add_count_option(CLI::App& app, const std::string& name, uint64_t& count, uint64_t most,
                              const std::string& help) {
  const auto parse = [name, most, &count](const std::string& given) {
    std::string text = given;
    std::erase_if(text, [](char c) { return c == ',' || c == '_'; });
    long double value = 0;  // Holds every 64-bit number exactly.
    const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    const bool parsed = error == std::errc() && stop == text.data() + text.size();
    if (!parsed || !commas_mark_thousands(given) || value != std::floor(value) || value < 1 ||
        value > static_cast<long double>(most)) {
      throw CLI::ValidationError(
          name, fmt::format("`{}` is not a whole number from 1 to {}", given, with_commas(most)));
    }
    count = static_cast<uint64_t>(value);
  };
  return app.add_option_function<std::string>(name, parse, help)->type_name("N");
}

void add_grow_option(CLI::App& app, std::optional<Growth>& growth) {
  const auto parse = [&growth](const std::string& given) {
    growth = parse_growth(given);
    if (!growth)
      throw CLI::ValidationError("--grow", fmt::format("`{}` is not a rising range, as SLOTS=1..512", given));
  };
  app.add_option_function<std::string>("--grow", parse,
                                       "Check ever larger sizes; -D 'M=2*NAME+1' ties another to it")
      ->type_name("NAME=FROM..TO");
}

void add_time_options(CLI::App& app, TimeLimits& limits) {
  const auto parse = [&limits](const std::string& given) {
    const std::optional<int64_t> ms = parse_duration(given);
    if (!ms) throw CLI::ValidationError("--max-time", fmt::format("`{}` is not {}", given, kDurationForms));
    limits.max_ms = *ms;
  };
  // Both gain an end for a search that is too large. Off, since a slow or failing machine could then change a
  // verdict or a trace. Turn them on for sizes that may be out of reach. See journal/limits-on-time.md.
  app.add_option_function<std::string>("--max-time", parse,
                                       "End each variant after this long, as 90s, 30m or 2h")
      ->type_name("TIME");
  app.add_option_function<std::string>(
         "--trace", [&limits](const std::string& given) { limits.ask_for_trace(given); },
         "Which trace ends the search (default: short, the shortest that up to 1e8 states show)")
      ->check(CLI::IsMember({"first", "short", "shortest"}))
      ->type_name("WHICH");
}

void add_exhaustive_option(CLI::App& app, bool& exhaustive) {
  // Gains the exact counts and caveats of the whole variant. Off, since independent parts then multiply their
  // states instead of adding them, and no random run gives an early trace. Turn it on if a caveat says that
  // the method cannot tell. journal/side-methods.md has the times.
  app.add_flag("--exhaustive", exhaustive,
               "Search the whole variant breadth-first: no proof, parts or random runs");
}

void add_assumptions_option(CLI::App& app, bool& assumptions) {
  // Gains the list of weaker fabrics that break a safe variant. Off, since that is six to ten more searches.
  // Turn it on before you trust a ring on other hardware. See journal/weakenings.md.
  app.add_flag("--assumptions", assumptions,
               "If it is safe, weaken the fabric one change at a time, and list what breaks it");
}

void add_result_options(CLI::App& app, ShowOptions& options) {
  app.add_flag("--json", options.json, "Print one JSON object a line, and nothing else");
  // Gains a failure where a `safe` never reached a cover, at no cost. Off, since a cover may rightly be out
  // of reach at a sweep's small sizes, and it is a caveat anyway. Turn it on in a gate. See
  // journal/caveats.md.
  app.add_flag("--require-covers", options.require_covers,
               "Exit with 3 if a safe variant never reaches one of its covers");
}

void add_run_options(CLI::App& app, hunt::RunOptions& runs, double& seconds,
                     const std::string& help_of_seconds) {
  app.add_option("--seed", runs.seed, "The same seed gives the same runs (default: 1)")->type_name("N");
  app.add_option("--seconds", seconds, help_of_seconds)
      ->check(CLI::Range(0.001, 1e7).description(""))
      ->type_name("SECONDS");
  add_count_option(app, "--max-steps", runs.max_steps, UINT32_MAX,
                   "End a run after this many steps (default: 100,000)");
}

void add_trace_options(CLI::App& app, ShowOptions& options) {
  add_output_option(app, "--trace-out", options.trace_out, "Save the trace, for `ringcheck replay`");
  add_output_option(app, "--html", options.html, "Draw the trace on a self-contained page");
  app.add_flag("--full", options.full, "Show every event of a long trace");
}

CLI::Option* add_jobs_argument(CLI::App& app, std::vector<std::string>& ids) {
  const auto is_id = [](const std::string& id) {
    const bool digits =
        !id.empty() && id.size() < 20 && id.find_first_not_of("0123456789") == std::string::npos;
    return digits ? std::string() : fmt::format("`{}` is not the id of a job", id);
  };
  return app.add_option("JOB", ids, "The ids that `ringcheck submit` printed")->check(is_id)->type_name("");
}

}  // namespace ringcheck::cli
