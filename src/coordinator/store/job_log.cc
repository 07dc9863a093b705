#include "coordinator/store/job_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "base/error.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

constexpr uint64_t kEntriesAtOnce = 512;
constexpr Duration kPollInterval = 30ms;
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kPatience = 3s;

// A proposal that was sent to a dying leader vanishes, so the first try is short. A slow disk needs a long
// one.
constexpr std::array<Duration, 3> kTries = {500ms, 1s, 3s};

constexpr std::string_view kLostEntries =
    "the job log has lost entries that this coordinator saw, so two disks were lost at once; restart it to "
    "go on "
    "from what is left";

std::string entry_key(uint64_t number) { return fmt::format("log/{:012}", number); }

// A range with no end would make etcd walk all later keys.
KeyRange entries_after(uint64_t length) {
  return {entry_key(length + 1), entry_key(length + 1 + kEntriesAtOnce)};
}

Transaction reading_after(uint64_t length) {
  Transaction transaction{.reads = {entries_after(length)}};
  if (length > 0) transaction.if_present = {entry_key(length)};
  return transaction;
}

Transaction appending_after(uint64_t length, const LogEntry& entry, uint32_t token) {
  Transaction transaction = reading_after(length);
  transaction.if_absent = {entry_key(length + 1)};
  transaction.puts = {{entry_key(length + 1), encode_entry(entry)}};
  if (transaction.puts[0].value.size() > kMaxTransactionBytes) {
    throw Refusal(kTooLarge, "these jobs' names, parameters and tags are too large to save at once");
  }
  if (token != 0) transaction.if_equal = {{kTokenKey, std::to_string(token)}};
  for (const Tenure& tenure : entry.change.tenures) {
    transaction.puts.push_back({kTokenKey, std::to_string(tenure.token)});
    transaction.puts.push_back({kSerialKey, serial_text(0)});
  }
  for (const Ending& ending : entry.change.endings) {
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

bool JobLog::ready() const { return caught_up_ && Clock::now() - synced_at_.load() < kPatience; }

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
    try {
      if (!asked && !failing_ && began - synced_at_.load() < kHeartbeatInterval) {
        read_on(kTries[0]);
        continue;
      }
      catch_up(kTries.at(timeouts % kTries.size()));
      timeouts = 0;
      failing_ = false;
      synced_at_ = Clock::now();
      if (!caught_up_.exchange(true)) spdlog::info("caught up, at entry {} of the job log", length());
      lock.lock();
      syncs_done_ = serving;
      lock.unlock();
      changed_.notify_all();
      look_after_space();
    } catch (const EtcdError&) {
      if (Clock::now() - began >= kTries[0]) ++timeouts;
      failing_ = true;
      rest(stop, 10ms);
    }
  }
}

void JobLog::catch_up(Duration timeout) {
  const TransactionResult result = etcd_.commit(reading_after(length_), timeout);
  ensure(result.succeeded, kLostEntries);
  apply(result.reads.at(0));
  if (result.reads.at(0).size() == kEntriesAtOnce) read_on(kTries.back());
}

void JobLog::read_on(Duration timeout) {
  std::vector<KeyValue> entries;
  do {
    entries = std::move(etcd_.read_local({entries_after(length_)}, timeout).at(0));
    apply(entries);
  } while (entries.size() == kEntriesAtOnce);
}

void JobLog::apply(const std::vector<KeyValue>& entries) {
  if (entries.empty()) return;
  const std::lock_guard one_at_a_time(apply_mutex_);
  for (const auto& [key, value] : entries) {
    if (key <= entry_key(length_)) continue;
    if (key != entry_key(length_ + 1) || !try_expand(value)) mend_next_entry();
    LogEntry entry;
    try {
      entry = decode_entry(value);
    } catch (const std::exception& error) {
      die(fmt::format("cannot read {} of the job log: {}", key, error.what()));
    }
    // A new process has seen no entry that the log could have lost, so this one lies under a false key.
    if (!caught_up_ && entry.previous != last_id_) mend_next_entry();
    const std::unique_lock lock(index_mutex_);
    ensure(entry.previous == last_id_, kLostEntries);
    index_.apply(std::move(entry.change));
    last_id_ = entry.id;
    ++length_;
  }
  const std::lock_guard lock(sync_mutex_);
  changed_.notify_all();
}

// Always throws EtcdError, so that the caller reads the entries again.
void JobLog::mend_next_entry() {
  const std::string key = entry_key(length_ + 1);
  try {
    mend({key, ""}, [this](const std::vector<KeyValue>& copy) {
      return copy.size() == 1 && try_expand(copy[0].value) &&
             decode_entry(copy[0].value).previous == last_id_;
    });
  } catch (const EtcdError& error) {
    if (std::exchange(reported_damage_, length_ + 1) != length_ + 1) spdlog::error("{}", error.what());
    outlook_.beyond_mending();
    throw;
  }
  throw EtcdError(key + " has been mended");
}

void JobLog::look_after_space() {
  if (Clock::now() - space_checked_at_ < 2s) return;
  space_checked_at_ = Clock::now();
  const EtcdStatus status = etcd_.status(kTries[1]);
  used_bytes_ = status.used_bytes;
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
      throw Refusal(kUnavailable, outlook_.problem());
    }
    lock.lock();
  }
}

void JobLog::persist(const std::function<void(Duration)>& call) const {
  for (const Duration timeout : kTries) {
    try {
      return call(timeout);
    } catch (const EtcdError& error) {
      spdlog::debug("{}", error.what());
      if (!outlook_.majority_runs()) break;
      std::this_thread::sleep_for(timeout / 10);
    }
  }
  throw Refusal(kUnavailable, outlook_.problem());
}

void JobLog::append(const std::function<Change(const JobIndex&)>& plan, uint32_t token) {
  const auto deadline = Clock::now() + 2 * kPatience;
  // Writers on one coordinator take turns, since all but one would only lose the race for the next entry.
  const std::unique_lock turn(append_mutex_, std::chrono::system_clock::now() + kPatience);
  if (!turn) throw Refusal(kUnavailable, ready() ? "the job log is too busy" : outlook_.problem());
  for (;;) {
    LogEntry entry{.id = net::random_id()};
    const uint64_t length = read([&](const JobIndex& index) {
      entry.change = plan(index);
      entry.previous = last_id_;
      return length_.load();
    });
    if (entry.change.empty()) return;
    if (Clock::now() > deadline) throw Refusal(kUnavailable, "the job log is too busy");
    const Transaction transaction = appending_after(length, entry, token);
    try {
      persist([&](Duration timeout) { apply(etcd_.commit(transaction, timeout).reads.at(0)); });
    } catch (const Refusal& refusal) {
      throw Refusal(kFateUnknown, refusal.what());
    }
    // The place is taken now, by this entry or another, so no copy of the transaction can commit later.
    ensure(length_ > length, kLostEntries);
  }
}

}  // namespace ringcheck::coordinator
