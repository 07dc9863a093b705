#include "coordinator/api/helper_tasks.h"

#include <fmt/core.h>

#include <variant>

#include "base/error.h"
#include "base/service_limits.h"
#include "base/wire.h"
#include "coordinator/helper_main.h"
#include "report/trace_html.h"

namespace ringcheck::coordinator {
namespace {

struct CheckTask {
  std::string body;
  Caller caller;
};

struct PageTask {
  std::string trace;
};

struct WeakeningsTask {
  Variant variant;
};

struct ReplayTask {
  std::string trace;
};

struct StatementsTask {
  Variant variant;
};

using HelperTask = std::variant<CheckTask, PageTask, WeakeningsTask, ReplayTask, StatementsTask>;

struct TaskRefused {
  std::string code;
  std::string message;
  std::optional<size_t> index;
};

using WeakeningValues = std::map<std::string, std::string>;
using TaskReply =
    std::variant<TaskRefused, CheckedJobs, std::string, WeakeningValues, std::vector<StatementLine>>;

TaskReply carry_out(const CheckTask& task) { return read_submission(task.body, task.caller); }
TaskReply carry_out(const PageTask& task) { return trace_html(task.trace); }
TaskReply carry_out(const WeakeningsTask& task) { return weakenings_of_variant(task.variant); }
TaskReply carry_out(const ReplayTask& task) { return result_of_trace(task.trace); }
TaskReply carry_out(const StatementsTask& task) { return statement_lines(task.variant); }

TaskReply reply_to_task(const HelperTask& task) {
  try {
    return std::visit([](const auto& chosen) { return carry_out(chosen); }, task);
  } catch (const std::exception&) {
    const Refusal refusal = current_refusal();
    return TaskRefused{refusal.kind.code, refusal.what(), refusal.index};
  }
}

template <typename Result>
Result run_task(Helpers::Crew& crew, std::string_view what, const HelperTask& task, uint64_t memory_bytes,
                const std::function<void()>& check_wanted) {
  TaskReply reply =
      wire::decode<TaskReply>(crew.call(what, wire::encode(task), memory_bytes, check_wanted)).value();
  if (const auto* refused = std::get_if<TaskRefused>(&reply)) {
    RefusalKind kind = kInternal;
    for (const RefusalKind& known : {kBadRequest, kBadVariant, kForbidden, kTooLarge}) {
      if (refused->code == known.code) kind = known;
    }
    throw Refusal(kind, refused->message, refused->index);
  }
  return std::get<Result>(std::move(reply));
}

}  // namespace

CheckedJobs check_in_helper(Helpers::Crew& crew, const Request& request) {
  return run_task<CheckedJobs>(crew, "checking what was submitted", CheckTask{request.body, request.caller},
                               kCheckingBytes, request.check_wanted);
}

std::string page_from_helper(Allowance& allowance, const std::string& trace, const Request& request) {
  try {
    if (trace.size() > kMaxPagedTraceBytes)
      throw Refusal(kTooLarge, fmt::format("this trace has over {} MiB", kMaxPagedTraceBytes >> 20));
    Helpers::Crew crew(allowance);
    return run_task<std::string>(crew, "the page of this trace", PageTask{trace}, kPageBytes,
                                 request.check_wanted);
  } catch (const Refusal& refusal) {
    if (refusal.kind != kTooLarge) throw;
    throw Refusal(kTooLarge,
                  fmt::format("{}; `ringcheck trace JOB --html FILE` makes the page on your own machine",
                              refusal.what()));
  }
}

template <typename Result, typename Task>
Result StoredTexts::run(Task task, const std::function<void()>& check_wanted) {
  std::unique_lock turn(turn_, std::defer_lock);
  while (!turn.try_lock_until(std::chrono::system_clock::now() + 100ms)) check_wanted();
  try {
    return run_task<Result>(*crew(), "compiling it", std::move(task), kCheckingBytes, check_wanted);
  } catch (const Refusal& refusal) {
    if (refusal.kind == kBadRequest || refusal.kind == kTooLarge) throw InputError(refusal.what());
    throw;
  }
}

Compiling StoredTexts::for_store() {
  return {[this](const Variant& variant) { return run<WeakeningValues>(WeakeningsTask{variant}, [] {}); },
          [this](const std::string& trace) { return run<std::string>(ReplayTask{trace}, [] {}); },
          [this] { return crew(); }};
}

std::vector<StatementLine> StoredTexts::statements(const Variant& variant,
                                                   const std::function<void()>& check_wanted) {
  return run<std::vector<StatementLine>>(StatementsTask{variant}, check_wanted);
}

void serve_as_helper() {
  serve_requests([](std::string_view request) {
    return wire::encode(reply_to_task(wire::decode<HelperTask>(request).value()));
  });
}

}  // namespace ringcheck::coordinator
