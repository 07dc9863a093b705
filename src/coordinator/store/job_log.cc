// For a fresh read, this member and one peer each read the new entries in a transaction that goes through
// Raft, because etcd 3.4.23's own linearizable reads can be stale. A write begins with such a read. If that
// fails, nothing has been proposed, so the refusal is final. Any later failure is reported as an unknown
// fate. Where two members disagree and the third is away, requests are refused.
//
// A coordinator that starts 1,024 entries or more behind takes them from its database's file, which is
// quicker. It believes that chain once two members hold its last entry.
//
// etcd keeps its last 15,000 writes in memory, whatever their size. So large writes are spaced out with empty
// ones, to 16 KiB on average.
#include "coordinator/store/job_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <future>
#include <utility>

#include "coordinator/common/newest_night.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

constexpr Duration kPollInterval = 30ms;
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kPatience = 3s;
constexpr Duration kWaitForOlder = 10s;
constexpr const char* kLogUnreadable = "the job log cannot be read";

// A proposal that was sent to a dying leader vanishes, so the first try is short. A slow disk needs a long
// one.
constexpr std::array<Duration, 3> kTries = {500ms, 1s, 3s};

// A restore sets the scheduler's token to the seconds since this time, which is above any that was lost.
constexpr int64_t kTokenEpochMs = 1'700'000'000'000;

constexpr Duration kLossShownFor = 72h;

Transaction appending_after(uint64_t length, const LogEntry& entry) {
  std::optional<std::string> bytes = encode_entry(entry);
  if (!bytes)
    throw Refusal(kTooLarge, "these jobs' names, parameters and tags are too large to save at once");
  Transaction transaction{.if_absent = {entry_key(length + 1)},
                          .puts = {{entry_key(length + 1), std::move(*bytes)}}};
  for (const Tenure& tenure : entry.change.tenures) {
    transaction.puts.push_back({kTokenKey, std::to_string(tenure.token)});
    transaction.puts.push_back({kSerialKey, serial_text(0)});
  }
  for (const SavedResult& ending : entry.change.endings) {
    if (ending.reused_from == 0) transaction.deletes.push_back(note_key(ending.job));
  }
  return transaction;
}

}  // namespace

std::string serial_text(uint64_t serial) { return fmt::format("{:020}", serial); }

std::string note_key(JobId job) { return fmt::format("{}{}", kNotePrefix, job); }

void JobLog::start() {
  follower_ = std::jthread([this](const std::stop_token& stop) { follow(stop); });
}

bool JobLog::ready() const { return caught_up_ && synced_within(kPatience); }

// One thread syncs for everyone, so that many requests share a trip through Raft.
void JobLog::follow(const std::stop_token& stop) {
  size_t timeouts = 0;
  while (!stop.stop_requested()) {
    std::unique_lock lock(sync_mutex_);
    const bool asked =
        changed_.wait_for(lock, stop, kPollInterval, [&] { return syncs_wanted_ > syncs_done_; });
    const uint64_t serving = syncs_wanted_;
    lock.unlock();
    const auto began = Clock::now();
    const uint64_t length_before = length_;
    try {
      count_upgraded();
      if (!asked && !failing_ && began - synced_at_.load() < kHeartbeatInterval &&
          !replicas_.has_news(end(), kTries[0])) {
        continue;
      }
      catch_up(kTries.at(timeouts % kTries.size()));
      record_restore();
      checking_ = replicas_.keeps_a_replaced_database();
      timeouts = 0;
      failing_ = false;
      troubles_.clear(kLogUnreadable);
      synced_at_ = Clock::now();
      if (!caught_up_.exchange(true)) spdlog::info("caught up, at entry {} of the job log", length());
      lock.lock();
      syncs_done_ = serving;
      lock.unlock();
      changed_.notify_all();
      look_after_space();
      show_losses();
    } catch (const std::exception& error) {
      if (outlook_.majority_runs()) {
        troubles_.note(kLogUnreadable, error.what());
      } else {
        troubles_.clear(kLogUnreadable);
      }
      if (Clock::now() - began >= kTries[0]) ++timeouts;
      failing_ = true;
      outlook_.sync_failed();
      // Each try is two trips through Raft, which would take the cores from the search for the lost entry.
      rest(stop, is_stuck() && length_ == length_before ? 200ms : 10ms);
    }
  }
}

LogPosition JobLog::end() const {
  return read([&](const JobIndex&) { return LogPosition{length_, ids_.back()}; });
}

uint64_t JobLog::id_of(uint64_t number) const {
  return read([&](const JobIndex&) { return ids_.at(number); });
}

Bookmark JobLog::bookmark() const {
  return read([&](const JobIndex&) { return bookmark_; });
}

// No restore could come after one in the future, which only a wrong clock makes. A founding counts as a
// restore, so it exposes the disks of the cluster before it, though their first entry is another.
bool JobLog::lacks(const Bookmark& bookmark) const {
  return read([&](const JobIndex& index) {
    if (length_ == 0) return false;
    const int64_t restored_ms = index.last_restore().at_ms;
    if (bookmark.restored_ms != restored_ms)
      return bookmark.restored_ms > restored_ms && bookmark.restored_ms <= unix_time_ms();
    if (bookmark.first_id != ids_[1]) return false;
    return bookmark.number > length_ || ids_[bookmark.number] != bookmark.id;
  });
}

bool JobLog::is_stuck() const { return troubles_.shown(kLogUnreadable).has_value(); }

std::string JobLog::problem() const { return troubles_.shown(kLogUnreadable).value_or(outlook_.problem()); }

uint64_t JobLog::used_bytes(uint64_t database_bytes) const {
  return std::max(database_bytes,
                  kRecordWeight * read([](const JobIndex& index) { return index.taken_bytes(); }));
}

// Those in reach. Nothing, if one of them is older than this one.
std::optional<int> JobLog::count_upgraded() {
  int count = 0;
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const std::optional<Release> release = outlook_.release_of(member);
    if (release && *release < own_release()) {
      older_seen_at_ = Clock::now();
      return std::nullopt;
    }
    if (release) ++count;
  }
  return count;
}

// Two coordinators must be able to take jobs, so one that stays away is left to stop when it returns. Two
// that seem to be away may both be older, and be back in time to commit the entry.
Release JobLog::release_for(const Change& change) {
  if (release_ == own_release()) return release_;
  const std::optional<int> upgraded = count_upgraded();
  if (upgraded == kCoordinatorCount) return own_release();
  if (!change.stops_older_releases()) return release_;
  if (upgraded.value_or(0) < 2 || Clock::now() - older_seen_at_.load() < kWaitForOlder) throw Upgrading();
  return own_release();
}

// An entry that was acknowledged before the call is held by two members, so one of any two names it. Reading
// goes on until both hold all that either had at first, or up to the target if one is given.
void JobLog::catch_up(Duration timeout, std::optional<uint64_t> target) {
  std::optional<KeyValue> unconfirmed;  // An entry that only one of the two had.
  while (!target || length_ < *target) {
    const LogPosition from = end();
    auto [shorter, longer] = replicas_.read_two(from, timeout);
    const size_t agreed = shorter.entries.size();
    if (!target && !shorter.more && !longer.more) target = from.length + longer.entries.size();
    if (agreed == 0 && longer.entries.empty() && (!target || from.length < *target)) {
      replicas_.change_peer();
      throw EtcdError(entry_key(from.length + 1) + " is damaged or missing on both members that were asked");
    }
    if (agreed < longer.entries.size()) {
      // Missing once, it may just be newer than that member's answer. Missing twice, it is damaged there.
      const KeyValue& next = longer.entries[agreed].stored;
      if (unconfirmed && unconfirmed->key == next.key) {
        replicas_.save_again(next, timeout);
        apply(from, shorter.entries);
        throw EtcdError(next.key + " was saved again");
      }
      unconfirmed = next;
    }
    apply(from, shorter.entries);
    if (!target) timeout = kTries.back();
    if (!target && tries_to_read_ahead_ > 0) read_ahead();
  }
}

// An election can fail a try, and a start has several of those.
void JobLog::read_ahead() {
  --tries_to_read_ahead_;
  const LogPosition from = end();
  std::vector<StoredEntry> entries = replicas_.read_ahead(from, kTries.back());
  tries_to_read_ahead_ = 0;
  apply(from, entries);
  if (!entries.empty())
    spdlog::info("read {} entries of the job log from the database's file", entries.size());
}

void JobLog::apply(LogPosition from, std::span<StoredEntry> entries) {
  for (StoredEntry& next : entries) {
    LogEntry entry = decode_entry(next.stored.value);
    const std::unique_lock lock(index_mutex_);
    if (from.length++ != length_) continue;  // Another thread was first.
    note_losses(entry);
    note_recorded_zone(entry.change.utc_offset_s);
    for (const Submission& job : entry.change.submissions) note_newest_night(job.submitted_ms, job.night);
    const bool is_routine = entry.change.is_routine();
    index_.apply(std::move(entry.change));
    ids_.push_back(entry.id);
    release_ = std::max(release_, entry.release);
    ++length_;
    const int64_t restored_ms = index_.last_restore().at_ms;
    if (!is_routine || restored_ms != bookmark_.restored_ms)
      bookmark_ = {ids_[1], restored_ms, length_, entry.id};
  }
  const std::lock_guard lock(sync_mutex_);
  changed_.notify_all();
}

// Call it before the entry is applied. All coordinators must decide on the same index, so one that had read
// an entry before it was lost goes no further.
void JobLog::note_losses(const LogEntry& entry) {
  if (entry.lost) lost_.insert(length_ + 1);
  for (const Restore& restore : entry.change.restores) {
    for (const uint64_t number : restore.gives_up) {
      if (caught_up_ && !lost_.contains(number)) {
        outlook_.index_is_outdated();
        throw EtcdError(entry_key(number) + " was given up");
      }
      lost_.erase(number);
      given_up_at_ms_[number] = restore.at_ms;
    }
  }
}

void JobLog::show_losses() {
  for (const auto& [number, at_ms] : read([&](const JobIndex&) { return given_up_at_ms_; })) {
    const std::string what = entry_key(number) + " was lost on all three disks";
    if (Duration(unix_time_ms() - at_ms) > kLossShownFor) {
      troubles_.clear(what);
    } else {
      troubles_.note(
          what, "all earlier tokens are void; submit missing jobs again, and check the revoked workers", 0s);
    }
  }
}

// Call it with the index locked.
Change JobLog::restore_to_record() const {
  const HighWaterMark mark = replicas_.mark();
  const int64_t cold_ms = mark.standing.cold_ms;
  Restore last = index_.last_restore();
  if (!lost_.empty()) {
    last = {std::max({unix_time_ms(), last.at_ms + 1, mark.restored_ms}), 0, {lost_.begin(), lost_.end()}};
  } else if (last.at_ms < mark.restored_ms) {
    last = {mark.restored_ms, mark.standing.asked_ms};
  } else if (last.at_ms < std::min(mark.standing.asked_ms, cold_ms)) {
    last = {cold_ms, mark.standing.asked_ms};
  } else if (index_.last_id() >= static_cast<JobId>(cold_ms)) {
    return {};
  }
  const auto token =
      std::max<int64_t>(index_.tenure().token + 1, (std::max(cold_ms, last.at_ms) - kTokenEpochMs) / 1000);
  return {.tenures = {{.token = static_cast<uint32_t>(token)}}, .restores = {{cold_ms}, last}};
}

// Every member that starts after a restore or a cold round knows of it, and answers nobody until the log does
// too. After a restore, all three have the source's damage, and at most the source has a mark. So two may
// agree that the log ends at a damaged entry.
void JobLog::record_restore() {
  const auto refuse = [&] {
    throw EtcdError(entry_key(length_ + 1) + " is damaged or missing on both members that were asked");
  };
  const auto plan = [&](const JobIndex& index) {
    if (index.last_restore().at_ms < replicas_.mark().restored_ms && length_ < outlook_.furthest_vouched())
      refuse();
    return restore_to_record();
  };
  if (read(plan).empty()) return;
  clear_place(length_ + 1, kTries.back());
  if (end_of_gap() || !replicas_.own_values({entry_key(length_ + 1)}, kTries.back()).at(0).empty()) refuse();
  append(plan);
}

// Damage to its key can put an earlier entry at a place that is still to come, and a restore then copies that
// to every member. The entry has been read or given up at its own place, so nothing goes with this copy.
void JobLog::clear_place(uint64_t number, Duration timeout) const {
  const KeyValue stored{entry_key(number), replicas_.own_values({entry_key(number)}, timeout).at(0)};
  const std::optional<EntryHead> head = head_of_entry(stored.value);
  const auto is_earlier = [&](const JobIndex&) {
    const auto is_before = [&](uint64_t id, uint64_t place) {
      const auto found = std::ranges::find(ids_, id);
      return found != ids_.end() && std::cmp_less(found - ids_.begin(), place);
    };
    return is_before(head.value().id, number) || is_before(head.value().previous, number - 1);
  };
  if (!head || !read(is_earlier)) return;
  spdlog::warn("{} holds a copy of an earlier entry, which is deleted", stored.key);
  etcd_.commit({.if_equal = {stored}, .deletes = {stored.key}}, timeout);
}

bool JobLog::has_read(uint64_t id) const {
  return read([&](const JobIndex&) { return std::ranges::find(ids_, id) != ids_.end(); });
}

// A damaged key sorts anywhere, so what an entry names counts for more than where it lies.
std::optional<LogPosition> JobLog::end_of_gap() const {
  const LogPosition last = end();
  for (std::optional<KeyValue> next = KeyValue{entry_key(last.length + 1), ""};
       (next = replicas_.own_entry_after(next->key, kTries.back()));) {
    const std::optional<EntryHead> head = head_of_entry(next->value);
    if (!head || has_read(head->id)) continue;
    if (head->previous == last.last_id) return LogPosition{last.length + 1, head->id};
    const std::optional<uint64_t> number = number_of_entry(next->key);
    if (number && *number <= last.length + kLongestGap && !has_read(head->previous))
      return LogPosition{*number - 1, head->previous};
  }
  for (const std::string& value : replicas_.own_loose_values(kTries.back())) {
    const std::optional<EntryHead> head = head_of_entry(value);
    if (head && head->previous == last.last_id) return LogPosition{last.length + 1, head->id};
  }
  return std::nullopt;
}

void JobLog::look_after_space() {
  if (Clock::now() - space_checked_at_ < 2s) return;
  space_checked_at_ = Clock::now();
  const EtcdStatus status = etcd_.status(kTries[1]);
  database_bytes_ = status.used_bytes;
  if (status.alarmed) etcd_.clear_space_alarms(kTries[1]);
}

void JobLog::await_change(uint64_t length, Duration timeout) const {
  std::unique_lock lock(sync_mutex_);
  changed_.wait_for(lock, timeout, [&] { return length_ > length; });
}

void JobLog::sync() {
  const auto began = Clock::now();
  std::unique_lock lock(sync_mutex_);
  const uint64_t mine = ++syncs_wanted_;
  changed_.notify_all();
  while (!changed_.wait_for(lock, 50ms, [&] { return syncs_done_ >= mine; })) {
    lock.unlock();
    if (Clock::now() - began > kPatience || (failing_ && !outlook_.majority_runs())) {
      throw Refusal(kUnavailable, problem());
    }
    lock.lock();
  }
}

void JobLog::space_out(const Transaction& transaction) const {
  constexpr int64_t kBytesPerWrite = kMeanWriteBytes;
  constexpr size_t kWritesAtOnce = 16;  // They share their syncs, which a slow disk needs.
  int64_t owed = unspaced_bytes_.exchange(0);
  for (const KeyValue& put : transaction.puts) owed += std::ssize(put.value);
  while (owed > kBytesPerWrite) {
    std::vector<std::future<void>> writes;
    for (; owed > kBytesPerWrite && writes.size() < kWritesAtOnce; owed -= kBytesPerWrite) {
      writes.push_back(std::async(
          std::launch::async, [this] { persist([this](Duration timeout) { etcd_.commit({}, timeout); }); }));
    }
    for (std::future<void>& write : writes) write.get();
  }
}

void JobLog::persist(const std::function<void(Duration)>& call) const {
  std::string cause;
  for (const Duration timeout : kTries) {
    try {
      return call(timeout);
    } catch (const EtcdError& error) {
      cause = error.what();
      if (!outlook_.majority_runs()) break;
      std::this_thread::sleep_for(timeout / 10);
    }
  }
  if (!outlook_.majority_runs()) throw Refusal(kUnavailable, outlook_.problem());
  // Not problem(), which may quote the last such refusal.
  throw Refusal(kUnavailable,
                fmt::format("{} ({})", is_stuck() ? kLogUnreadable : outlook_.problem(), cause));
}

void JobLog::append(const std::function<Change(const JobIndex&)>& plan) {
  space_out({});  // For the last entry, since the race for a place cannot wait.
  const auto deadline = Clock::now() + 2 * kPatience;
  // Writers on one coordinator take turns, since all but one would only lose the race for the next entry.
  const std::unique_lock turn(append_mutex_, std::chrono::system_clock::now() + kPatience);
  if (!turn) throw Refusal(kUnavailable, ready() ? "the job log is too busy" : problem());
  for (;;) {
    LogEntry entry{.id = net::random_id()};
    const uint64_t length = read([&](const JobIndex& index) {
      entry.change = plan(index);
      if (entry.change.restores.empty() && !restore_to_record().empty()) {
        throw Refusal(kUnavailable, "the job store is being restored");
      }
      entry.previous = ids_.back();
      if (!entry.change.empty()) entry.release = release_for(entry.change);
      return length_.load();
    });
    if (entry.change.empty()) return;
    entry.change.utc_offset_s = agreed_utc_offset_s();
    if (Clock::now() > deadline) throw Refusal(kUnavailable, "the job log is too busy");
    const Transaction transaction = appending_after(length, entry);
    unspaced_bytes_ += std::ssize(transaction.puts[0].value);
    try {
      // Once the place is taken, by this entry or another, no copy of the transaction can commit later.
      persist([&](Duration timeout) {
        if (!etcd_.commit(transaction, timeout).succeeded) clear_place(length + 1, timeout);
        catch_up(timeout, length + 1);
      });
    } catch (const std::exception& error) {
      throw Refusal(kFateUnknown, error.what());
    }
  }
}

}  // namespace ringcheck::coordinator
