#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/service_limits.h"
#include "coordinator/api/api.h"
#include "coordinator/api/fields.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

// `known` has those that the scheduler knows. A word is a name if any worker has had it for one. Nothing, if
// it is no id either.
std::optional<WorkerRevocation> revocation_of(const JobIndex& index, const std::set<WorkerIdentity>& known,
                                              const std::string& word, bool undo) {
  const RevokedWorkers& revoked = index.revoked_workers();
  WorkerRevocation order{.undo = undo};
  bool is_id = revoked.ids.contains(word);
  if (revoked.names.contains(word) || index.last_order_ms(word) > 0) order.name = word;
  for (const std::set<WorkerIdentity>* workers : {&known, &index.known_workers()}) {
    for (const WorkerIdentity& worker : *workers) {
      is_id |= worker.id == word || std::ranges::count(worker.former, word) > 0;
      if (worker.name != word) continue;
      order.name = word;
      if (workers == &known && !worker.id.empty() && !undo) order.ids.push_back(worker.id);
    }
  }
  if (!order.name.empty()) return order;
  if (!is_id || word.empty()) return std::nullopt;
  return WorkerRevocation{.ids = {word}};
}

// A worker that went on under new ids is barred under those too, so that a list of the revoked shows them.
void add_later_ids(WorkerRevocation& order, const JobIndex& index, const std::set<WorkerIdentity>& known) {
  std::set<std::string> barred(order.ids.begin(), order.ids.end());
  for (const WorkerIdentity& worker : index.known_workers()) {
    if (worker.name == order.name) barred.insert(worker.id);
  }
  for (const std::set<WorkerIdentity>* workers : {&known, &index.known_workers()}) {
    for (const WorkerIdentity& worker : *workers) {
      if (worker.has_any_of(barred) && barred.insert(worker.id).second) order.ids.push_back(worker.id);
    }
  }
}

}  // namespace

Response Api::revoke_workers(const Request& request, const std::vector<std::string>& words, bool undo,
                             std::optional<int64_t> given_ms) {
  const json told = ask_scheduler({{"ask", "identify"}, {"workers", words}});
  std::set<WorkerIdentity> known;
  for (const json& worker : told.at("identities"))
    known.insert({worker.at(0), worker.at(1), worker.size() > 2 ? worker.at(2) : json::array()});
  std::vector<WorkerRevocation> orders;
  for (const std::string& word : words) {
    const auto order =
        log_.read([&](const JobIndex& index) { return revocation_of(index, known, word, undo); });
    if (!order && !revocations_.is_accused(word))
      throw Refusal(kNotFound, fmt::format("there is no worker {:.200}", json(word).dump()));
    orders.push_back(order.value_or(WorkerRevocation{.ids = {word}}));
    if (undo && orders.back().name.empty())
      throw Refusal(kBadRequest, "an id stays revoked; a worker gets a new one with an empty folder");
    log_.read([&](const JobIndex& index) { add_later_ids(orders.back(), index, known); });
  }
  request.check_wanted();
  store_.revoke(orders, given_ms);
  const auto voided = log_.read([](const JobIndex& index) {
    return std::ranges::count_if(index.unfinished(),
                                 [&](JobId id) { return index.find(id)->voided != nullptr; });
  });
  Response response = json_response({{"workers", words}, {"undo", undo}, {"voided", voided}});
  response.saved = true;
  return response;
}

Response Api::swap_bar_list(const Request& request) {
  const json body = parse_body(request.body);
  std::string shown = Fields(body, {"list"}).text("list", kMaxBodyBytes).value_or("");
  const std::string holder = "the user " + request.caller.user;
  BarLists& lists = bookmarks_.bar_lists();
  if (request.caller.admin()) shown = lists.endorse(shown);
  bool was_lost = false;
  std::optional<std::string> next;
  for (; !(next = lists.exchange(shown, holder)); was_lost = true) lists.save_missing();
  if (lists.awaits_endorsing(shown)) next = shown;
  return json_response({{"list", *next}, {"revoked_again", was_lost}});
}

}  // namespace ringcheck::coordinator
