#include "coordinator/api/metrics.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

// A metric whose name ends in _total is a counter. Labels are our own words, so they need no escaping.
class MetricsPage {
 public:
  void add(std::string_view name, std::string_view help, uint64_t value) {
    declare(name, help);
    text += fmt::format("ringcheck_{} {}\n", name, value);
  }

  void add(std::string_view name, std::string_view help, std::string_view label,
           const std::map<std::string, uint64_t>& values) {
    declare(name, help);
    for (const auto& [key, value] : values) {
      text += fmt::format("ringcheck_{}{{{}=\"{}\"}} {}\n", name, label, key, value);
    }
  }

  std::string text;

 private:
  void declare(std::string_view name, std::string_view help) {
    text += fmt::format("# HELP ringcheck_{0} {1}\n# TYPE ringcheck_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  }
};

std::map<std::string, uint64_t> picked(const json& object, std::initializer_list<const char*> keys) {
  std::map<std::string, uint64_t> values;
  for (const char* key : keys) values[key] = object.at(key);
  return values;
}

void add_fleet_metrics(MetricsPage& page, const json& fleet) {
  std::map<std::string, uint64_t> by_state = {
      {"idle", 0}, {"busy", 0}, {"sick", 0}, {"suspect", 0}, {"away", 0}};
  for (const json& worker : fleet.at("workers")) ++by_state[worker.at("state")];
  const auto sum = [&](const char* key) {
    uint64_t total = 0;
    for (const json& worker : fleet.at("workers")) total += worker.at(key).get<uint64_t>();
    return total;
  };
  page.add("workers", "Registered workers.", "state", by_state);
  page.add("workers_wanted", "Workers that the unfinished jobs could keep busy.",
           fleet.value("workers_wanted", uint64_t{0}));
  page.add("states_per_second", "New states a second, over all workers.", sum("states_per_s"));
  page.add("worker_memory_bytes", "Memory that searches use.", sum("memory_bytes"));
  page.add("worker_memory_limit_bytes", "Memory that searches may use.", sum("memory_limit_bytes"));
  page.add("worker_disk_bytes", "Disk that searches use.", sum("disk_bytes"));
  page.add("worker_disk_limit_bytes", "Disk that searches may use.", sum("disk_limit_bytes"));
  page.add("recoveries_total", "Recoveries under the present scheduler.", fleet.at("recoveries_total"));
}

}  // namespace

std::string metrics_text(const json& cluster, const json& summary, const json& fleet,
                         const StoreTotals& totals) {
  MetricsPage page;
  std::map<std::string, uint64_t> coordinators = {
      {"ready", 0}, {"catching up", 0}, {"at the gate", 0}, {"unreachable", 0}};
  for (const json& one : cluster.at("coordinators")) ++coordinators[one.at("state")];
  page.add("ready", "1 if this coordinator can save a job.", cluster.at("ready") == true ? 1 : 0);
  page.add("scheduling", "1 if this coordinator runs the scheduler.",
           cluster.at("leader") == cluster.at("coordinator") ? 1 : 0);
  page.add("coordinators", "Coordinators, as this one sees them.", "state", coordinators);
  page.add("troubles", "Lasting failures on this coordinator.", cluster.at("troubles").size());
  if (cluster.at("token").is_null()) return page.text;
  page.add("elections_total", "Schedulers elected so far.", totals.elections);
  page.add("store_bytes", "Size of the job store.", cluster.at("store_bytes"));
  page.add("store_quota_bytes", "New jobs are refused at three quarters of this.",
           cluster.at("store_quota_bytes"));
  if (!summary.is_null()) {
    page.add("jobs", "Unfinished jobs.", "state", picked(summary, {"queued", "running"}));
    page.add("jobs_submitted_total", "Jobs saved.", summary.at("jobs"));
    page.add("jobs_finished_total", "Results saved.", "verdict", totals.endings);
    page.add("states_total", "States of the saved results.", totals.states);
  }
  if (!fleet.is_null()) add_fleet_metrics(page, fleet);
  return page.text;
}

}  // namespace ringcheck::coordinator
