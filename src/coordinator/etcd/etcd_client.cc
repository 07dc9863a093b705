#include "coordinator/etcd/etcd_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "coordinator/common/encoding.h"
#include "coordinator/common/folder.h"
#include "net/http_client.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

// The gateway writes 64-bit numbers as strings, and leaves out every field that is zero or empty.
uint64_t gateway_number(const json& object, const char* name) { return std::stoull(object.value(name, "0")); }

const json& gateway_list(const json& object, const char* name) {
  static const json kNone = json::array();
  return object.contains(name) ? object.at(name) : kNone;
}

json range_operations(const std::vector<KeyRange>& ranges) {
  json operations = json::array();
  for (const KeyRange& range : ranges) {
    operations.push_back({{"request_range",
                           {{"key", to_base64(range.first)},
                            {"range_end", to_base64(range.end)},
                            {"limit", range.limit},
                            {"serializable", true}}}});
  }
  return operations;
}

std::vector<std::vector<KeyValue>> range_results(const json& answer) {
  std::vector<std::vector<KeyValue>> results;
  for (const json& response : gateway_list(answer, "responses")) {
    if (!response.contains("response_range")) continue;
    std::vector<KeyValue>& pairs = results.emplace_back();
    for (const json& pair : gateway_list(response.at("response_range"), "kvs")) {
      pairs.push_back({from_base64(pair.value("key", "")), from_base64(pair.value("value", ""))});
    }
  }
  return results;
}

json conditions_of(const Transaction& transaction) {
  json conditions = json::array();
  const auto on_versions = [&](const std::vector<std::string>& keys, const char* result) {
    for (const std::string& key : keys) {
      conditions.push_back(
          {{"key", to_base64(key)}, {"target", "VERSION"}, {"result", result}, {"version", 0}});
    }
  };
  const auto on_values = [&](const std::vector<KeyValue>& pairs, const char* result) {
    for (const auto& [key, value] : pairs) {
      conditions.push_back(
          {{"key", to_base64(key)}, {"target", "VALUE"}, {"result", result}, {"value", to_base64(value)}});
    }
  };
  on_versions(transaction.if_absent, "EQUAL");
  on_versions(transaction.if_present, "GREATER");
  on_values(transaction.if_equal, "EQUAL");
  on_values(transaction.if_below, "LESS");
  return conditions;
}

json delete_operation(const std::string& key) {
  return {{"request_delete_range", {{"key", to_base64(key)}}}};
}

}  // namespace

json EtcdClient::post(const char* path, const json& body, Duration timeout) const {
  const Clock::time_point began = Clock::now();
  const net::HttpReply reply = net::http_exchange(
      {.socket_path = socket_path_, .target = path, .body = body.dump(), .timeout = timeout});
  if (reply.status == 0) throw EtcdError("etcd did not answer: " + reply.body);
  json answer = json::parse(reply.body, nullptr, false);
  if (reply.status != 200 || !answer.is_object()) {
    throw EtcdError(fmt::format("etcd answered {}: {:.200}", reply.status, reply.body));
  }
  heard_at_ = began;
  return answer;
}

TransactionResult EtcdClient::commit(const Transaction& transaction, Duration timeout) const {
  // Deleting a key that never exists makes etcd log the transaction, and leaves nothing to compact.
  json success = json::array({delete_operation("barrier")});
  for (const auto& [key, value] : transaction.puts) {
    success.push_back({{"request_put", {{"key", to_base64(key)}, {"value", to_base64(value)}}}});
  }
  for (const std::string& key : transaction.deletes) success.push_back(delete_operation(key));
  const json reads = range_operations(transaction.reads);
  success.insert(success.end(), reads.begin(), reads.end());
  const json answer =
      post("/v3/kv/txn",
           {{"compare", conditions_of(transaction)}, {"success", std::move(success)}, {"failure", reads}},
           timeout);
  return {answer.value("succeeded", false), range_results(answer)};
}

std::vector<std::vector<KeyValue>> EtcdClient::read_local(const std::vector<KeyRange>& ranges,
                                                          Duration timeout) const {
  return range_results(post("/v3/kv/txn", {{"success", range_operations(ranges)}}, timeout));
}

EtcdStatus EtcdClient::status(Duration timeout) const {
  const json answer = post("/v3/maintenance/status", json::object(), timeout);
  const json& header = answer.at("header");
  return {.cluster = gateway_number(header, "cluster_id"),
          .leader = gateway_number(header, "member_id") == gateway_number(answer, "leader"),
          .term = gateway_number(answer, "raftTerm"),
          .applied = gateway_number(answer, "raftAppliedIndex"),
          .used_bytes = gateway_number(answer, "dbSizeInUse"),
          .alarmed = answer.contains("errors"),
          .version = answer.value("version", "")};
}

void EtcdClient::hand_leadership_to(int member, Duration timeout) const {
  const json answer = post("/v3/cluster/member/list", json::object(), timeout);
  for (const json& one : gateway_list(answer, "members")) {
    if (one.at("peerURLs").at(0) == "unix://" + Folder::member_socket(member)) {
      post("/v3/maintenance/transfer-leadership", {{"targetID", one.at("ID")}}, timeout);
      return;
    }
  }
  throw EtcdError(fmt::format("etcd does not know member {}", member));
}

void EtcdClient::clear_space_alarms(Duration timeout) const {
  const json answer = post("/v3/maintenance/alarm", {{"action", "GET"}}, timeout);
  for (json alarm : gateway_list(answer, "alarms")) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    post("/v3/maintenance/alarm", alarm, timeout);
  }
}

}  // namespace ringcheck::coordinator
