#include "coordinator/api/job_lists.h"

#include "base/service_limits.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

// `text` is what comes before the first job.
Response next_piece(const JobViews& views, const JobList& list, const std::vector<JobId>& jobs,
                    const std::vector<Job>& records, const LiveJobs& live, std::string text) {
  size_t done = 0;
  views.each(records, live, list.detail, [&](json object) {
    if (list.amend) list.amend(object);
    text += job_text(std::move(object));
    if (++done < jobs.size()) text += ',';
    return text.size() < kAnswerPieceBytes;
  });
  Response response{.content_type = "application/json", .work = Work::kReading, .saved = list.saved};
  if (done == jobs.size()) {
    text += (list.other_keys.empty() ? "]" : "],") + json_text(list.other_keys).substr(1) + "\n";
  } else {
    response.later = [&views, list,
                      rest = std::vector(jobs.begin() + static_cast<ptrdiff_t>(done), jobs.end())] {
      const LiveJobs newer = views.last_live();
      return next_piece(views, list, rest, views.first_known(rest), newer, "");
    };
  }
  response.body = std::move(text);
  return response;
}

}  // namespace

Response list_jobs(const JobViews& views, const JobList& list, const std::vector<JobId>& jobs,
                   const std::vector<Job>& records, const LiveJobs& live) {
  return next_piece(views, list, jobs, records, live, R"({"jobs":[)");
}

}  // namespace ringcheck::coordinator
