// A request is {"first"}, which is answered with a Survey, or {"number", "id"}, which is answered with
// whether that entry was saved again. With "after", it asks instead for those between that and "number",
// given that other disks name the entries in "named". If there are none, the answer is what this disk names
// for the first of those places.
#include "coordinator/store/gaps.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/cluster_file.h"
#include "coordinator/common/standing_json.h"
#include "coordinator/store/remains.h"

namespace ringcheck::coordinator {
namespace {

constexpr Duration kGapReadTimeout = 10s;
constexpr Duration kSalvageTimeout = 5min;  // It may read two whole databases.

constexpr Release kFirstWithMarkers = {0, 5, 0};

// For an entry that nothing names any more. Real ids are random.
uint64_t id_in_want_of_one(uint64_t number) { return number; }

}  // namespace

// What one member knows of the log from the entry `first` on.
struct Gaps::Survey {
  uint64_t vouched = 0;              // Its high-water mark.
  bool is_sound = false;             // It holds that entry.
  bool is_damaged = false;           // It holds something else under that key.
  std::map<uint64_t, uint64_t> ids;  // By number: of the entry at its mark, and before its next sound one.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Survey, vouched, is_sound, is_damaged, ids)
};

// The mark is read first, so an entry that it covers is in the database unless it is lost there.
Gaps::Survey Gaps::survey(uint64_t first) const {
  const HighWaterMark mark = replicas_.mark();
  Survey found{.vouched = mark.entries};
  if (mark.entries >= first) found.ids[mark.entries] = mark.last_id;
  const auto value_of = [&](uint64_t number) {
    return replicas_.own_values({entry_key(number)}, kGapReadTimeout).at(0);
  };
  const std::optional<EntryHead> before = first == 1 ? EntryHead() : head_of_entry(value_of(first - 1));
  const std::string value = value_of(first);
  const std::optional<EntryHead> head = head_of_entry(value);
  // One that follows another entry is here by a damaged key.
  found.is_sound = head && (!before || head->previous == before->id);
  found.is_damaged = !found.is_sound && !value.empty();
  if (found.is_sound) return found;
  const std::string last_key = entry_key(std::max(mark.entries, first + 1));
  for (std::optional<KeyValue> next = KeyValue{entry_key(first), ""};
       (next = replicas_.own_entry_after(next->key, kGapReadTimeout)) && next->key <= last_key;) {
    const std::optional<uint64_t> number = number_of_entry(next->key);
    const std::optional<EntryHead> later = head_of_entry(next->value);
    if (!number || !later) continue;
    found.ids[*number - 1] = later->previous;
    break;
  }
  return found;
}

nlohmann::json Gaps::answer(const nlohmann::json& request) const {
  if (request.contains("first")) return survey(request.at("first"));
  if (request.contains("after"))
    return salvage_between(request.at("after"), request.at("number"), request.at("named"));
  return salvage(request.at("number"), request.at("id")).has_value();
}

// Nothing names these entries. A history forks only with a restore or a cold round, after which ids jump
// ahead. So the store that this member had until the last restore gives all that it has, if it had the last
// cold round. Of any other, entries are found by the one before, and none that records a fork is taken. The
// entry `before` is lost on every disk, so the log records a restore in any case.
nlohmann::json Gaps::salvage_between(LogPosition after, uint64_t before, std::set<LogPosition> named) const {
  if (after.length + 1 >= before) return false;
  const KeptDatabases::Paths stores = kept_.set_aside();
  int64_t restored_ms = 0;
  for (const auto& store : stores)
    restored_ms = std::max(restored_ms, HighWater(store).on_disk().restored_ms);
  for (const std::filesystem::path& store : stores) {
    const Remains remains(store, false, named);
    named.insert(remains.named().lower_bound({after.length + 1}),
                 remains.named().lower_bound({after.length + 2}));
    const HighWaterMark mark = HighWater(store).on_disk();
    const bool is_of_this_history = mark.entries != 0 && mark.restored_ms == restored_ms &&
                                    mark.standing.cold_ms == replicas_.mark().standing.cold_ms;
    std::set<std::string> keys;
    LogPosition last = after;
    for (const auto& [number, entry] : remains.entries()) {
      const bool is_next = number == last.length + 1;
      if (number <= last.length || number >= before || (is_next && entry.previous != last.last_id)) continue;
      // A damaged key can put an entry anywhere, so one behind a hole must be named.
      const LogPosition place{number, entry.id};
      const bool is_named =
          remains.named().contains(place) || place == LogPosition{mark.entries, mark.last_id};
      if (is_of_this_history ? !is_next && !is_named : !is_next || entry.is_restore) continue;
      last = place;
      keys.insert(entry_key(number));
    }
    if (keys.empty()) continue;
    remains.visit_all([&](const KeyValue& pair) {
      if (keys.contains(pair.key)) replicas_.save_again(pair, kGapReadTimeout);
    });
    return true;
  }
  return named;
}

std::optional<std::string> Gaps::salvage(uint64_t number, uint64_t id) const {
  const std::string key = entry_key(number);
  std::vector<std::string> copies = kept_.salvage_entry(key);
  std::ranges::move(replicas_.own_loose_values(kGapReadTimeout), std::back_inserter(copies));
  std::erase_if(copies, [&](const std::string& copy) { return !is_entry(copy, id); });
  if (copies.empty()) {
    const auto take = [&](const KeyValue& stored) {
      if (copies.empty() && is_entry(stored.value, id)) copies.push_back(stored.value);
    };
    kept_.visit_database(std::string(kEntryPrefix), take);
    visit_values(kept_.replaced(), {kEntryPrefix}, take);
  }
  if (copies.empty()) return std::nullopt;
  replicas_.save_again({key, copies[0]}, kGapReadTimeout);
  return copies[0];
}

bool Gaps::narrow(const JobLog& log) const {
  const LogPosition end = log.end();
  // Before the surveys, so that entries which are appended meanwhile do not look like the far side of a gap.
  const std::optional<LogPosition> last = log.end_of_gap();
  const uint64_t first = end.length + 1;
  std::vector<Survey> surveys;
  std::map<uint64_t, uint64_t> ids;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const std::optional<nlohmann::json> answer = call_(member, {{"first", first}}, kGapReadTimeout);
    if (!answer) continue;
    const Survey& one = surveys.emplace_back(answer->get<Survey>());
    if (one.is_sound) return false;
    ids.insert(one.ids.begin(), one.ids.end());
  }
  if (surveys.empty()) return false;
  std::erase_if(ids, [&](const auto& named) { return log.has_read(named.second); });  // By a damaged key.
  if (log.end() != end) return false;
  if (last) {
    ids[last->length] = last->last_id;
  } else if (std::ranges::none_of(surveys, [&](const Survey& one) { return one.vouched >= first; })) {
    if (!std::ranges::all_of(surveys, &Survey::is_damaged)) return false;
    ids.emplace(first, id_in_want_of_one(first));
  }
  if (ids.empty()) return false;
  const auto [number, id] = *ids.begin();
  bool all_looked = surveys.size() == kCoordinatorCount;
  // An entry that is sound somewhere names the one before it, which is better than any found from the front.
  nlohmann::json request = {{"number", number}, {"id", id}};
  std::set<LogPosition> named;
  const auto any_saves = [&] {
    for (int member = 0; member < kCoordinatorCount; ++member) {
      const auto answer = call_(member, request, kSalvageTimeout);
      if (answer && *answer == true) return true;
      if (answer && answer->is_array()) named.merge(answer->get<std::set<LogPosition>>());
      all_looked = all_looked && answer;
    }
    return false;
  };
  if (any_saves()) return true;
  request["after"] = end;
  while (all_looked && request["named"] != nlohmann::json(named)) {
    request["named"] = named;
    if (any_saves()) return true;
  }
  if (all_looked) give_up(end, {number, id});
  return all_looked;
}

// Nothing names the entries before the last, and none of them follows `after`. They go from the back, so that
// a marker always names the one before it.
void Gaps::give_up(LogPosition after, LogPosition last) const {
  constexpr size_t kMarkersOfAWrite = 64;
  spdlog::error("no disk has a sound copy of {} to {}, so markers take their places",
                entry_key(after.length + 1), entry_key(last.length));
  std::vector<KeyValue> markers;
  while (last != after) {
    const LogPosition previous = last.length == after.length + 1
                                     ? after
                                     : LogPosition{last.length - 1, id_in_want_of_one(last.length - 1)};
    const LogEntry marker{
        .id = last.last_id, .previous = previous.last_id, .release = kFirstWithMarkers, .lost = true};
    markers.push_back({entry_key(last.length), encode_entry(marker).value()});
    last = previous;
    if (last == after || markers.size() == kMarkersOfAWrite)
      replicas_.save_markers(std::exchange(markers, {}), kGapReadTimeout);
  }
}

}  // namespace ringcheck::coordinator
