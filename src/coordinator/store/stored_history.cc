#include "coordinator/store/stored_history.h"

#include <cstdlib>
#include <map>

#include "coordinator/store/replicas.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kLargestRoutineBytes = 1024;

struct FoundEntry {
  uint64_t previous = 0;
  bool is_routine = false;
};

}  // namespace

History read_history(const KeptDatabases& files, LogPosition vouched) {
  History history{.end = vouched};
  std::map<LogPosition, FoundEntry> found;
  std::map<LogPosition, LogPosition> applied_after;
  visit_values(store_files(files.data()), {kEntryPrefix}, [&](const FoundValue& stored) {
    const uint64_t number = std::strtoull(stored.key.c_str() + kEntryPrefix.size(), nullptr, 10);
    const std::optional<EntryHead> head = head_of_entry(stored.value);
    if (!head || number == 0) return;
    const LogPosition place{number, head->id};
    found[place] = {head->previous, head->expanded_bytes <= kLargestRoutineBytes &&
                                        decode_entry(stored.value).change.is_routine()};
    if (stored.revision != 0) applied_after[{number - 1, head->previous}] = place;
  });

  while (applied_after.contains(history.end)) history.end = applied_after.at(history.end);
  LogPosition place = history.end;
  for (; found.contains(place); place = {place.length - 1, found.at(place).previous}) {
    history.entries.insert(place);
    if (!found.at(place).is_routine) history.saved = std::max(history.saved, place);
  }
  history.entries.insert(place);
  history.saved = std::max(history.saved, place);
  // Past the end, and before a damaged entry, nothing tells which write won its place. Nobody asks for one
  // that lost.
  for (const auto& [other, entry] : found) {
    if (other.length < place.length || other.length > history.end.length) history.entries.insert(other);
    if (other.length <= history.end.length || entry.is_routine) continue;
    if (!history.unsettled.empty() && history.unsettled[0].length < other.length) history.unsettled.clear();
    history.unsettled.push_back(other);
  }
  return history;
}

bool lacks_entry(const EtcdClient& etcd, LogPosition entry) {
  const std::vector<KeyValue> stored = etcd.commit({.reads = {{entry_key(entry.length)}}}, 1s).reads.at(0);
  return stored.empty() || !is_entry(stored[0].value, entry.last_id);
}

}  // namespace ringcheck::coordinator
