// The three members' copies of the store: this coordinator's own, which it also shows to the others, and
// theirs.
//
// A member vouches only for entries that pass their checksum and name the entry before them. That leaves two
// things which damage can do unseen: hide the last entries, and so let a second entry take a place. Asking
// two members catches both, unless etcd has meanwhile copied the damaged database to the other as a snapshot.
// So a member also keeps a high-water mark, and never denies or contradicts an entry that it has vouched for.
// Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <future>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "coordinator/common/history.h"
#include "coordinator/etcd/etcd_client.h"
#include "coordinator/etcd/high_water.h"
#include "coordinator/store/page_size.h"
#include "coordinator/store/records.h"

namespace ringcheck::coordinator {

inline constexpr std::string_view kEntryPrefix = "log/";
inline constexpr std::string_view kBlobPrefix = "blob/";
inline constexpr std::string_view kNotePrefix = "note/";
std::string entry_key(uint64_t number);
std::optional<uint64_t> number_of_entry(const std::string& key);  // Nothing, if the key is none of those.

struct StoredEntry {
  KeyValue stored;
  uint64_t id = 0;
};

// What one member holds after some position.
struct LogReading {
  std::vector<StoredEntry> entries;
  bool more = false;  // The log goes on: the answer was full, or the member has lost what follows.
};

// Calls throw EtcdError. Those that read through Raft see all that was committed before them.
class Replicas {
 public:
  struct Links {
    std::function<bool(int member)> runs;
    // Passes a request to that member's answer().
    std::function<std::optional<nlohmann::json>(int member, const nlohmann::json& request, Duration timeout)>
        call;
    std::function<bool()> keeps_a_replaced_database;
    // As KeptDatabases::visit_database().
    std::function<void(const std::string& prefix, const std::function<void(const KeyValue&)>&)>
        visit_database;
  };

  Replicas(int index, const EtcdClient& etcd, HighWater& high_water, Links links);

  nlohmann::json answer(const nlohmann::json& request) const;

  // What this member and one peer hold, through Raft, the shorter first. One is the beginning of the other.
  std::array<LogReading, 2> read_two(LogPosition after, Duration timeout);
  void change_peer() { peer_ = peers()[1]; }

  // The next entries, if there are very many, straight from this member's database file: etcd is slow
  // to give them. Each names the one before, and two members hold the one after the last, so they are
  // as sure as those of read_two(). It gives none if in doubt, and also throws std::system_error.
  std::vector<StoredEntry> read_ahead(LogPosition after, Duration timeout);

  // Whether this member holds the next entry. Cheap, and no more than a hint.
  bool has_news(LogPosition after, Duration timeout) const;

  // The values of the first few keys, as this member has applied them so far. Empty for one that it lacks.
  std::vector<std::string> own_values(const std::vector<std::string>& keys, Duration timeout) const;

  // What this member has applied under the next key of the job log, however far on that is.
  std::optional<KeyValue> own_entry_after(const std::string& key, Duration timeout) const;
  // Its values whose keys are of no entry, blob or note. Damage to an entry's key can put it among them.
  std::vector<std::string> own_loose_values(Duration timeout) const;

  // The keys on whose values two members agree, through Raft. Nobody may be writing them. It reads the first
  // few, and moves `range.first` past them.
  std::vector<KeyValue> agreed_values(KeyRange& range, Duration timeout) const;

  // The one to ask first, then the other.
  std::array<int, 2> peers() const;

  // Through Raft. Empty if that member lacks the key, and nothing if it gives no answer. It gives no final
  // one while it keeps a database that might hold another value.
  std::optional<std::string> value_on(int member, const std::string& key, Duration timeout,
                                      bool is_final = false) const;

  // For a value that never changes. Raft takes it to every member, which repairs each damaged copy.
  void save_again(const KeyValue& pair, Duration timeout) const;
  void save_markers(std::vector<KeyValue> pairs, Duration timeout) const {
    etcd_.commit({.puts = std::move(pairs)}, timeout);
  }

  HighWaterMark mark() const { return high_water_.mark(); }
  bool keeps_a_replaced_database() const { return links_.keeps_a_replaced_database(); }

 private:
  using PeerReading = std::future<std::optional<LogReading>>;

  PeerReading begin_reading(int peer, LogPosition after, Duration timeout);
  std::vector<StoredEntry> entries_in_file(LogPosition after, uint64_t last) const;
  LogReading read_own(LogPosition after, Duration timeout) const;
  LogReading vouch(LogPosition after, Duration timeout) const;
  std::optional<std::vector<KeyValue>> ask(int member, const KeyRange& range, nlohmann::json request,
                                           Duration timeout) const;

  const int index_;
  const EtcdClient& etcd_;
  HighWater& high_water_;
  const Links links_;
  std::atomic<int> peer_;
  mutable PageSize entries_page_;
  mutable PageSize values_page_;
  boost::asio::thread_pool callers_{16};  // A call to a silent peer holds a thread until it times out.
};

}  // namespace ringcheck::coordinator
