// What /metrics shows, and its text in Prometheus's format.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "coordinator/store/job_index.h"

namespace ringcheck::coordinator {

// `cluster`, `summary` and `fleet` are the answers of the routes cluster, summary and workers. The last two
// may be null, and their metrics are then left out.
std::string metrics_text(const nlohmann::json& cluster, const nlohmann::json& summary,
                         const nlohmann::json& fleet, const StoreTotals& totals);

}  // namespace ringcheck::coordinator
