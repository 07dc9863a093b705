// The routes of manifests' runs.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/service_limits.h"
#include "coordinator/api/api.h"
#include "coordinator/api/fields.h"
#include "coordinator/api/submission.h"
#include "report/night.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

std::string plain_name(const Fields& fields, const char* field) {
  std::string name = fields.text(field, kMostOriginBytes).value_or("");
  if (!is_plain_name(name)) {
    throw Refusal(kBadRequest,
                  fmt::format("`{}` must be 1 to 64 letters, digits, dots, dashes and underscores", field));
  }
  return name;
}

std::map<std::string, std::string> read_keys(const json* keys) {
  const auto fits = [](const auto& item) {
    return item.value().is_string() &&
           item.key().size() + item.value().template get_ref<const std::string&>().size() <= kMostRunKeyBytes;
  };
  if (keys == nullptr || !keys->is_object() || keys->size() > kMostVariantsOfManifest ||
      !std::all_of(keys->items().begin(), keys->items().end(), fits)) {
    throw Refusal(
        kBadRequest,
        fmt::format("`keys` must map up to {} entries to their jobs' keys, with {} bytes at most for "
                    "each pair",
                    kMostVariantsOfManifest, kMostRunKeyBytes));
  }
  return keys->get<std::map<std::string, std::string>>();
}

}  // namespace

Response Api::record_run(const Request& request) {
  const json body = parse_body(request.body, kMaxRunBodyBytes, kMaxRunBodyValues);
  const Fields fields(body, {"user", "login", "manifest", "night", "origin", "keys", "after"});
  RunRecord record{.user = submitting_user(fields, request.caller),
                   .run = plain_name(fields, "manifest") + '/' + plain_name(fields, "night"),
                   .origin = fields.text("origin", kMostOriginBytes).value_or(""),
                   .keys = read_keys(fields.find("keys"))};
  if (record.origin.empty()) throw Refusal(kBadRequest, "a run needs an `origin`");
  const uint64_t after = fields.count("after", 0, UINT64_MAX).value_or(0);
  store_.record_run(std::move(record), after);
  Response response = json_response({{"records", after + 1}});
  response.saved = true;
  return response;
}

Response Api::runs(const Request& request) {
  const JobQuery query(request.query);
  log_.sync();
  return json_response({{"runs", log_.read([&](const JobIndex& index) { return query.runs(index); })}});
}

}  // namespace ringcheck::coordinator
