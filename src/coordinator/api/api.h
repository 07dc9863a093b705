// The routes of docs/api.md. api.cc admits and routes requests and answers those about the cluster;
// api_jobs.cc answers those about jobs, and api_workers.cc revokes workers.
#pragma once

#include <map>
#include <string>

#include "coordinator/api/helpers.h"
#include "coordinator/api/http_server.h"
#include "coordinator/api/night_reports.h"
#include "coordinator/api/revocations.h"
#include "coordinator/store/bookmarks.h"

namespace ringcheck::coordinator {

class Api final : public HttpService {
 public:
  Api(std::string coordinator_key, int index, const Folder& folder, JobLog& log, Bookmarks& bookmarks,
      JobStore& store, Allowance& allowance, StoredTexts& texts, const Peers& peers, PeerPort& port,
      Leadership& leadership);

  void admit(Request& request, std::string_view authorization) override;
  void check_caller(const Request& request) const override;
  bool is_sound() const override;
  std::string next_bookmark(const Request& request) override;
  Response serve(const Request& request) override;

 private:
  void check_rate(const std::string& user);
  bool confirm_caller(const Request& request);

  Response submit(const Request& request);
  Response save(std::vector<JobStore::NewJob> jobs, const std::vector<size_t>& skipped);
  Response list(const Request& request);
  Response summary(const Request& request);
  Response report(const Request& request);
  Response record_run(const Request& request);
  Response runs(const Request& request);
  Response wait(const Request& request);
  Response cancel(const Request& request);
  Response about_job(const Request& request, const std::string& rest_of_path);
  Response once_finished(const std::vector<JobId>& jobs, size_t how_many, Duration hold, bool finished_only,
                         bool saved);

  Response workers(const Request& request);
  Response drain(const Request& request);
  Response revoke(const Request& request);
  Response revoke_workers(const Request& request, const std::vector<std::string>& words, bool undo,
                          std::optional<int64_t> given_ms);
  Response swap_bar_list(const Request& request);
  Response cluster(const Request& request);
  Response metrics(const Request& request);
  nlohmann::json cluster_object(const Caller& caller, bool confirmed) const;
  nlohmann::json ask_scheduler(const nlohmann::json& question);

  const int index_;
  const std::string key_;
  JobLog& log_;
  Bookmarks& bookmarks_;
  JobStore& store_;
  const Peers& peers_;
  Leadership& leadership_;
  Revocations revocations_;
  JobViews views_;
  NightReports reports_;
  Allowance& allowance_;
  Helpers helpers_{allowance_};

  // For each user, the time by which the requests so far are paid for. Only admit() uses it.
  std::map<std::string, Clock::time_point> paid_until_;
};

}  // namespace ringcheck::coordinator
