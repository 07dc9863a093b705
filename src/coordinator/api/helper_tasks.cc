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

using HelperTask = std::variant<CheckTask, PageTask>;

struct TaskRefused {
  std::string code;
  std::string message;
  std::optional<size_t> index;
};

using TaskReply = std::variant<TaskRefused, CheckedJobs, std::string>;

TaskReply carry_out(const CheckTask& task) { return read_submission(task.body, task.caller); }
TaskReply carry_out(const PageTask& task) { return trace_html(task.trace); }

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
                const Request& request) {
  TaskReply reply =
      wire::decode<TaskReply>(crew.call(what, wire::encode(task), memory_bytes, request.check_wanted))
          .value();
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
                               kCheckingBytes, request);
}

std::string page_from_helper(const std::string& trace, const Request& request) {
  try {
    if (trace.size() > kMaxPagedTraceBytes)
      throw Refusal(kTooLarge, fmt::format("this trace has over {} MiB", kMaxPagedTraceBytes >> 20));
    Helpers::Crew crew;
    return run_task<std::string>(crew, "the page of this trace", PageTask{trace}, kPageBytes, request);
  } catch (const Refusal& refusal) {
    if (refusal.kind != kTooLarge) throw;
    throw Refusal(kTooLarge,
                  fmt::format("{}; `ringcheck trace JOB --html FILE` makes the page on your own machine",
                              refusal.what()));
  }
}

void serve_as_helper() {
  serve_requests([](std::string_view request) {
    return wire::encode(reply_to_task(wire::decode<HelperTask>(request).value()));
  });
}

}  // namespace ringcheck::coordinator
