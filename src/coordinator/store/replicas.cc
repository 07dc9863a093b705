// A request is {"first", "end", "timeout_ms"}, perhaps with "final", or for the job log with {"length",
// "last_id"}. The answer maps keys to values, both in base64. An empty entry at its end says that the log
// goes on. The key `mark` stands for the number in the member's high-water mark.
#include "coordinator/store/replicas.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "base/cluster_file.h"
#include "coordinator/common/encoding.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr Duration kAskOtherPeerAfter = 200ms;

// An answer about the job log ends with the entry that passes one of these.
constexpr uint64_t kEntriesAtOnce = 512;
constexpr size_t kEntryBytesAtOnce = 2 << 20;
constexpr size_t kExpandedBytesAtOnce = 16 << 20;

constexpr const char* kMarkKey = "mark";
constexpr uint64_t kFewestEntriesFromFile = 2 * kEntriesAtOnce;
constexpr size_t kMostBytesFromFile = 256 << 20;

// A range with no end would make etcd walk all later keys.
KeyRange entries_after(uint64_t length, uint64_t count = kEntriesAtOnce) {
  return {entry_key(length + 1), entry_key(length + 1 + count)};
}

// The sound entries that follow a position, up to the first that does not.
struct EntryChain {
  void add(std::vector<KeyValue> pairs) {
    for (KeyValue& pair : pairs) {
      if (pair.key != entry_key(end.length + 1)) continue;  // Perhaps a damaged key, which sorts anywhere.
      reading.more = pair.value.empty() || bytes > kEntryBytesAtOnce || expanded_bytes > kExpandedBytesAtOnce;
      if (reading.more) return;
      const std::optional<EntryHead> head = head_of_entry(pair.value);
      if (!head || head->previous != end.last_id) return;
      bytes += pair.value.size();
      expanded_bytes += head->expanded_bytes;
      end = {end.length + 1, head->id};
      reading.entries.push_back({std::move(pair), head->id});
    }
  }

  LogPosition end;
  LogReading reading;
  size_t bytes = 0;
  size_t expanded_bytes = 0;
};

LogReading chain_after(LogPosition end, std::vector<KeyValue> pairs) {
  EntryChain chain{end};
  chain.add(std::move(pairs));
  return std::move(chain.reading);
}

}  // namespace

std::string entry_key(uint64_t number) { return fmt::format("{}{:012}", kEntryPrefix, number); }

std::optional<uint64_t> number_of_entry(const std::string& key) {
  if (!key.starts_with(kEntryPrefix)) return std::nullopt;
  const uint64_t number = std::strtoull(key.c_str() + kEntryPrefix.size(), nullptr, 10);
  return key == entry_key(number) ? std::optional(number) : std::nullopt;
}

Replicas::Replicas(int index, const EtcdClient& etcd, HighWater& high_water, Links links)
    : index_(index),
      etcd_(etcd),
      high_water_(high_water),
      links_(std::move(links)),
      peer_((index + 1) % kCoordinatorCount) {}

// Only the first page goes through Raft. This member has then applied all that came before.
LogReading Replicas::read_own(LogPosition after, Duration timeout) const {
  const auto enough_at = Clock::now() + timeout / 4;
  EntryChain chain{after};
  for (uint64_t asked = after.length; chain.end.length == asked && !chain.reading.more;) {
    const bool is_first = asked == after.length;
    chain.reading.more = !is_first && (asked - after.length >= kEntriesAtOnce || Clock::now() > enough_at);
    if (chain.reading.more) break;
    chain.add(entries_page_.read([&](size_t count) {
      Transaction transaction{.reads = {entries_after(asked, count)}};
      asked += count;
      if (!is_first) return std::move(etcd_.read_local(transaction.reads, timeout).at(0));
      if (after.length > 0) transaction.if_present = {entry_key(after.length)};
      TransactionResult result = etcd_.commit(transaction, timeout);
      if (!result.succeeded) throw EtcdError(entry_key(after.length) + " is missing on this member");
      return std::move(result.reads.at(0));
    }));
  }
  return std::move(chain.reading);
}

LogReading Replicas::vouch(LogPosition after, Duration timeout) const {
  const HighWaterMark mark = high_water_.mark();
  LogReading reading = read_own(after, timeout);
  // The asker may also be a coordinator that went on running while two disks were put back.
  if (after.length == mark.entries && after.last_id != mark.last_id)
    throw EtcdError(entry_key(after.length) + " on this member is not the asker's");
  const uint64_t length = after.length + reading.entries.size();
  if (length < mark.entries) {
    reading.more = true;
  } else if (after.length < mark.entries &&
             reading.entries[mark.entries - after.length - 1].id != mark.last_id) {
    throw EtcdError(entry_key(mark.entries) + " has changed on this member");
  }
  try {
    if (length > mark.entries && !reading.entries.empty()) {
      const EtcdStatus status = etcd_.status(timeout);
      high_water_.raise({length, reading.entries.back().id, status.term, status.applied});
    }
    high_water_.note_caught_up();
  } catch (const std::system_error& error) {
    throw EtcdError(error.what());
  }
  return reading;
}

json Replicas::answer(const json& request) const {
  const Duration timeout(request.at("timeout_ms").get<int64_t>());
  json values = json::object();
  const auto add = [&](const KeyValue& pair) { values[to_base64(pair.key)] = to_base64(pair.value); };
  if (request.contains("length")) {
    const LogPosition after{request.at("length"), request.at("last_id")};
    const LogReading reading = vouch(after, timeout);
    for (const StoredEntry& entry : reading.entries) add(entry.stored);
    if (reading.more) add({entry_key(after.length + reading.entries.size() + 1), ""});
  } else if (request.at("first") == kMarkKey) {
    add({kMarkKey, std::to_string(mark().entries)});
  } else {
    if (request.value("final", false) && links_.keeps_a_replaced_database())
      throw EtcdError("this member has not yet checked its database against the last");
    std::ranges::for_each(
        etcd_.commit({.reads = {{request.at("first"), request.at("end")}}}, timeout).reads.at(0), add);
  }
  return values;
}

std::optional<std::vector<KeyValue>> Replicas::ask(int member, const KeyRange& range, json request,
                                                   Duration timeout) const {
  request.update({{"first", range.first}, {"end", range.end}, {"timeout_ms", timeout.count()}});
  const std::optional<json> values = links_.call(member, request, timeout);
  if (!values) return std::nullopt;
  std::vector<KeyValue> pairs;
  for (const auto& item : values->items()) {
    pairs.push_back({from_base64(item.key()), from_base64(item.value().get<std::string>())});
  }
  std::ranges::sort(pairs, {}, &KeyValue::key);
  return pairs;
}

std::optional<std::string> Replicas::value_on(int member, const std::string& key, Duration timeout,
                                              bool is_final) const {
  auto pairs = links_.runs(member) ? ask(member, {key}, {{"final", is_final}}, timeout) : std::nullopt;
  if (!pairs) return std::nullopt;
  return pairs->empty() ? "" : std::move(pairs->front().value);
}

// etcd finds a key by an index in memory, and then gives the key that it has stored. If that is damaged, the
// value would be lost at the next start.
std::vector<std::string> Replicas::own_values(const std::vector<std::string>& keys, Duration timeout) const {
  std::vector<KeyValue> pairs = values_page_.read([&](size_t count) {
    std::vector<KeyRange> ranges;
    for (size_t i = 0; i < std::min(count, keys.size()); ++i) ranges.push_back({keys[i]});
    std::vector<KeyValue> found;
    for (std::vector<KeyValue>& one : etcd_.read_local(ranges, timeout))
      found.push_back(one.empty() ? KeyValue() : std::move(one[0]));
    if (found.size() != ranges.size()) throw EtcdError("etcd left out a part of its answer");
    return found;
  });
  std::vector<std::string> values(pairs.size());
  for (size_t i = 0; i < pairs.size(); ++i) {
    if (pairs[i].key == keys[i]) values[i] = std::move(pairs[i].value);
  }
  return values;
}

std::optional<KeyValue> Replicas::own_entry_after(const std::string& key, Duration timeout) const {
  const KeyRange rest = {key + '\0', std::string(kEntryPrefix) + '\xff', 1};
  std::vector<KeyValue> found = etcd_.read_local({rest}, timeout).at(0);
  if (found.empty() || found[0].key < rest.first || found[0].key >= rest.end) return std::nullopt;
  return std::move(found[0]);
}

std::vector<std::string> Replicas::own_loose_values(Duration timeout) const {
  constexpr size_t kMostInRange = 16;
  const auto past = [](std::string_view prefix) { return std::string(prefix) + '\xff'; };
  const std::vector<KeyRange> between = {{std::string(1, '\0'), std::string(kBlobPrefix), kMostInRange},
                                         {past(kBlobPrefix), entry_key(1), kMostInRange},
                                         {past(kEntryPrefix), std::string(kNotePrefix), kMostInRange},
                                         {past(kNotePrefix), past("\xff"), kMostInRange}};
  std::vector<std::string> values;
  for (std::vector<KeyValue>& range : etcd_.read_local(between, timeout)) {
    for (KeyValue& pair : range) values.push_back(std::move(pair.value));
  }
  return values;
}

std::array<int, 2> Replicas::peers() const {
  const int peer = peer_;
  const int other = 0 + 1 + 2 - index_ - peer;
  return links_.runs(peer) || !links_.runs(other) ? std::array{peer, other} : std::array{other, peer};
}

Replicas::PeerReading Replicas::begin_reading(int peer, LogPosition after, Duration timeout) {
  return boost::asio::post(
      callers_, boost::asio::use_future([=, this] {
        auto pairs = ask(peer, entries_after(after.length),
                         {{"length", after.length}, {"last_id", after.last_id}}, timeout);
        return pairs ? std::optional(chain_after(after, std::move(*pairs))) : std::nullopt;
      }));
}

std::array<LogReading, 2> Replicas::read_two(LogPosition after, Duration timeout) {
  if (!links_.runs(index_)) throw EtcdError("etcd is not running");
  const std::array<int, 2> asked = peers();
  std::vector<PeerReading> readings;
  readings.push_back(begin_reading(asked[0], after, timeout));
  LogReading ours = vouch(after, timeout);
  const auto own_came_at = Clock::now();

  // The second peer is asked if the first fails, disagrees or is late. The first answer that agrees counts.
  for (size_t i = 0;; i = (i + 1) % readings.size()) {
    if (readings.size() == 1 && (!readings[0].valid() || Clock::now() - own_came_at > kAskOtherPeerAfter)) {
      readings.push_back(begin_reading(asked[1], after, timeout));
    }
    if (std::ranges::none_of(readings, &PeerReading::valid)) throw EtcdError("no peer gave the same job log");
    if (!readings[i].valid() || readings[i].wait_for(5ms) != std::future_status::ready) continue;
    std::optional<LogReading> theirs = readings[i].get();
    if (!theirs) continue;
    // Each entry names the one before it, so it is enough to compare the last that both have.
    const size_t common = std::min(ours.entries.size(), theirs->entries.size());
    if (common > 0 && ours.entries[common - 1].id != theirs->entries[common - 1].id) continue;
    peer_ = asked.at(i);
    if (ours.entries.size() > common) std::swap(ours, *theirs);
    return {std::move(ours), std::move(*theirs)};
  }
}

// Pages that are no longer in use may hold other values of a key. A marker has the id of the entry that it
// replaced, so only etcd can tell which of those counts.
std::vector<StoredEntry> Replicas::entries_in_file(LogPosition after, uint64_t last) const {
  const KeyRange wanted = entries_after(after.length, last - after.length);
  std::vector<KeyValue> pairs;
  size_t bytes = 0;
  links_.visit_database(std::string(kEntryPrefix), [&](const KeyValue& pair) {
    if (pair.key < wanted.first || pair.key >= wanted.end || bytes > kMostBytesFromFile) return;
    bytes += pair.value.size();
    pairs.push_back(pair);
  });
  std::ranges::sort(pairs, {}, &KeyValue::key);
  std::vector<StoredEntry> entries;
  for (KeyValue& pair : pairs) {
    if (!entries.empty() && pair.key == entries.back().stored.key &&
        pair.value != entries.back().stored.value && is_entry(pair.value, after.last_id)) {
      entries.pop_back();
      break;
    }
    const auto head = pair.key == entry_key(after.length + 1) ? head_of_entry(pair.value) : std::nullopt;
    if (!head || head->previous != after.last_id) continue;
    after = {after.length + 1, head->id};
    entries.push_back({std::move(pair), head->id});
  }
  return entries;
}

// A member compares its mark with the log only when it is asked for that entry. So this goes no further than
// the peer's mark, and compares its own.
std::vector<StoredEntry> Replicas::read_ahead(LogPosition after, Duration timeout) {
  std::pair<uint64_t, int> furthest;
  for (const int peer : peers()) {
    const std::string vouched = value_on(peer, kMarkKey, timeout).value_or("");
    if (!vouched.empty()) furthest = std::max(furthest, {std::stoull(vouched), peer});
  }
  if (furthest.first < after.length + kFewestEntriesFromFile) return {};
  std::vector<StoredEntry> entries = entries_in_file(after, furthest.first);
  if (entries.size() < 2) return {};
  const HighWaterMark own = mark();
  if (own.entries > after.length && own.entries <= after.length + entries.size() &&
      entries[own.entries - after.length - 1].id != own.last_id)
    return {};

  const uint64_t last_id = entries.back().id;
  entries.pop_back();
  const LogPosition end{after.length + entries.size(), entries.back().id};
  const auto holds_last = [&](const std::optional<LogReading>& reading) {
    return reading && !reading->entries.empty() && reading->entries[0].id == last_id;
  };
  if (!holds_last(begin_reading(furthest.second, end, timeout).get()) || !holds_last(vouch(end, timeout)))
    return {};
  return entries;
}

bool Replicas::has_news(LogPosition after, Duration timeout) const {
  return !chain_after(after, etcd_.read_local({entries_after(after.length, 1)}, timeout).at(0))
              .entries.empty();
}

std::vector<KeyValue> Replicas::agreed_values(KeyRange& range, Duration timeout) const {
  std::map<KeyValue, std::set<int>> holders;
  const auto count = [&](int member, const std::vector<KeyValue>& pairs) {
    for (const KeyValue& pair : pairs) holders[pair].insert(member);
  };
  KeyRange page = range;
  const std::vector<KeyValue> own = values_page_.read([&](size_t most) {
    std::vector<KeyValue> pairs =
        etcd_.commit({.reads = {{range.first, range.end, most}}}, timeout).reads.at(0);
    if (pairs.size() == most && pairs.back().key >= range.first)
      page.end = std::min(range.end, pairs.back().key + '\0');
    return pairs;
  });
  count(index_, own);
  bool answered = false;
  for (const int peer : peers()) {
    const auto theirs = ask(peer, page, json::object(), timeout);
    if (theirs) count(peer, *theirs);
    answered = answered || theirs;
    if (theirs == own) break;
  }
  if (!answered) throw EtcdError("no other coordinator gave its copy of " + range.first);
  range.first = page.end;
  std::vector<KeyValue> agreed;
  for (const auto& [pair, members] : holders) {
    if (members.size() >= 2) agreed.push_back(pair);
  }
  return agreed;
}

void Replicas::save_again(const KeyValue& pair, Duration timeout) const {
  spdlog::warn("{} is damaged or missing on one member; it is saved again from another", pair.key);
  etcd_.commit({.puts = {pair}}, timeout);
}

}  // namespace ringcheck::coordinator
