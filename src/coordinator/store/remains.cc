#include "coordinator/store/remains.h"

#include <algorithm>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "coordinator/common/encoding.h"
#include "coordinator/etcd/wal_salvage.h"
#include "coordinator/store/job_log.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kLargestRestoreBytes = 1 << 16;

// Nothing, unless both its key and its value are sound.
std::optional<std::pair<uint64_t, Remains::Entry>> numbered_entry(const KeyValue& stored) {
  const uint64_t number = number_of_entry(stored.key).value_or(0);
  const auto head = number > 0 ? head_of_entry(stored.value) : std::nullopt;
  if (!head) return std::nullopt;
  const LogEntry entry =
      head->expanded_bytes <= kLargestRestoreBytes ? decode_entry(stored.value) : LogEntry();
  return std::pair(number,
                   Remains::Entry{head->id, head->previous, entry.lost, !entry.change.restores.empty()});
}

std::set<LogPosition> first_in_their_places(const std::filesystem::path& data_dir) {
  std::set<LogPosition> winners;
  std::set<LogPosition> stretch;
  const auto note = [&](const KeyValue& stored) {
    const auto found = numbered_entry(stored);
    if (!found) return;
    const auto& [number, entry] = *found;
    if (stretch.contains({number - 1, entry.previous}) && stretch.lower_bound({number}) == stretch.end())
      winners.insert({number, entry.id});
    stretch.insert({number, entry.id});
  };
  visit_committed_requests(data_dir, [&](std::string_view request, bool after_gap) {
    if (after_gap) stretch.clear();
    visit_values_in(request, kEntryPrefix, note);
  });
  return winners;
}

bool is_whole_frame(const std::string& bytes) {
  try {
    return !expand(bytes).empty();
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

Remains::Remains(const std::filesystem::path& data_dir, bool ends_the_log,
                 std::set<LogPosition> named_elsewhere)
    : files_(store_files(data_dir)), named_(std::move(named_elsewhere)) {
  const HighWaterMark mark = HighWater(data_dir).on_disk();
  end_ = {mark.entries, mark.last_id};
  std::multimap<uint64_t, Entry> found;
  std::set<LogPosition> won = first_in_their_places(data_dir);
  visit_values(files_, {kEntryPrefix}, [&](const FoundValue& stored) {
    const auto one = numbered_entry(stored);
    if (!one) return;
    found.insert(*one);
    named_.insert({one->first - 1, one->second.previous});
    if (stored.revision != 0) won.insert({one->first, one->second.id});
  });

  // A damaged key can put a winner in another's place.
  const auto claim = [&](uint64_t number, const Entry& entry) {
    const auto before = entries_.find(number - 1);
    const LogPosition place{number, entry.id};
    return std::tuple(place == LogPosition{mark.entries, mark.last_id}, named_.contains(place),
                      won.contains(place), before != entries_.end() && before->second.id == entry.previous,
                      entry.is_marker);
  };
  std::unordered_map<uint64_t, uint64_t> first_places = {{mark.last_id, mark.entries}};  // By id.
  for (const LogPosition place : named_) first_places.emplace(place.last_id, place.length);
  const auto belongs_earlier = [&](LogPosition place) {
    const auto first = first_places.find(place.last_id);
    return first != first_places.end() && first->second < place.length;
  };
  for (const auto& [number, entry] : found) {
    const auto [is_marked, is_named, has_won, follows, is_marker] = claim(number, entry);
    const bool is_last =
        number > mark.entries && found.upper_bound(number) == found.upper_bound(number + kLongestGap);
    if (!is_marked && !is_named && !has_won && !(ends_the_log && is_last && follows)) continue;
    Entry& best = entries_.try_emplace(number, entry).first->second;
    if (claim(number, entry) > claim(number, best)) best = entry;
    if (follows && number > mark.entries && !belongs_earlier({number, best.id})) end_ = {number, best.id};
  }
}

void Remains::visit_all(const std::function<void(const KeyValue&)>& visit) const {
  std::map<uint64_t, Entry> left = entries_;
  std::unordered_set<std::string> chunks;
  std::optional<FoundValue> roster;
  visit_values(files_, {kEntryPrefix, kBlobPrefix, kRosterKey}, [&](const FoundValue& stored) {
    if (stored.key.starts_with(kBlobPrefix)) {
      if (chunks.insert(stored.key).second) visit(stored);
    } else if (stored.key == kRosterKey) {
      const bool is_later = !roster || stored.revision == 0 || stored.revision > roster->revision;
      if (is_later && is_whole_frame(stored.value)) roster = stored;
    } else if (const auto one = numbered_entry(stored)) {
      const auto wanted = left.find(one->first);
      if (wanted == left.end() || wanted->second != one->second) return;
      left.erase(wanted);
      visit(stored);
    }
  });
  if (roster) visit(*roster);
}

}  // namespace ringcheck::coordinator
