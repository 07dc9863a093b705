#include "coordinator/store/scrubber.h"

#include <spdlog/spdlog.h>

#include <fstream>

namespace ringcheck::coordinator {
namespace {

constexpr Duration kScrubTimeout = 5s;
constexpr int kRestPerWork = 20;
constexpr const char* kNotScrubbed = "the job store cannot be checked for damage";
constexpr const char* kNotKept = "the job store's database cannot be kept from a snapshot";

std::vector<std::string> entry_keys_from(uint64_t first, uint64_t last) {
  std::vector<std::string> keys;
  for (uint64_t number = first; number <= last && keys.size() < PageSize::kMost; ++number)
    keys.push_back(entry_key(number));
  return keys;
}

std::string entry_trouble(uint64_t number) { return entry_key(number) + " is damaged"; }

}  // namespace

// Any number will do for a place, so the file needs neither a checksum nor a sync.
Scrubber::Scrubber(const Folder& folder, const KeptDatabases& kept, const Replicas& replicas,
                   const Gaps& gaps, JobLog& log, const Blobs& blobs)
    : place_file_(folder.path() / "scrubbed"),
      given_up_(folder.given_up_data()),
      kept_(kept),
      replicas_(replicas),
      gaps_(gaps),
      log_(log),
      blobs_(blobs) {
  std::ifstream(place_file_) >> slow_.next;
}

void Scrubber::start() {
  keep_database();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (Duration pause = 1ms; rest(stop, pause);) pause = step();
  });
}

void Scrubber::keep_database() {
  try {
    kept_.keep();
    log_.troubles().clear(kNotKept);
  } catch (const std::system_error& error) {
    log_.troubles().note(kNotKept, error.what());
  }
}

void Scrubber::show_given_up_data() {
  const std::string trouble = given_up_.string() + " may hold jobs or results that the cluster lacks";
  std::error_code missing;
  if (std::filesystem::is_empty(given_up_, missing) || missing) return log_.troubles().clear(trouble);
  log_.troubles().note(trouble, "submit missing jobs again, and then move it away or delete it", 0s);
}

Duration Scrubber::step() {
  keep_database();
  show_given_up_data();
  const auto began = Clock::now();
  try {
    const KeptDatabases::Paths replaced = kept_.replaced();
    if (!log_.ready()) {
      // It may be getting a new database, and being shown as ready waits for the check of that.
      if (!log_.is_stuck() || gaps_.narrow(log_)) return 50ms;
    } else if (replaced.empty()) {
      go_on_slowly();
    } else {
      check_replacement(replaced);
    }
    log_.troubles().clear(kNotScrubbed);
    if (log_.ready() && !replaced.empty()) return 1ms;
  } catch (const std::exception& error) {
    log_.troubles().note(kNotScrubbed, error.what(), 30s);
    return 1s;
  }
  return std::clamp<Duration>(std::chrono::duration_cast<Duration>(Clock::now() - began) * kRestPerWork, 1s,
                              2s);
}

void Scrubber::go_on_slowly() {
  if (slow_.next == 0 || slow_.next > log_.length()) slow_ = {};
  advance(slow_);
  std::ofstream(place_file_) << slow_.next << '\n';
}

void Scrubber::check_replacement(const KeptDatabases::Paths& replaced) {
  if (replaced != hurried_for_) {
    log_.sync();  // Now etcd reads from the new database, and the log has all that the old one had.
    spdlog::info("etcd has replaced its database, so all of the new one is checked");
    hurried_ = {};
    hurried_until_ = log_.length();
    hurried_for_ = replaced;
  }
  if (hurried_.next <= hurried_until_) return advance(hurried_);
  for (const auto& path : replaced) std::filesystem::remove(path);
  spdlog::info("the new database is checked, and the old one deleted");
  hurried_ = {};
  hurried_for_.clear();
}

void Scrubber::advance(Turn& turn) {
  uint64_t number = turn.next;
  std::vector<std::string> names;
  std::unordered_set<size_t> hashes;
  for (const std::string& own : replicas_.own_values(entry_keys_from(number, log_.length()), kScrubTimeout)) {
    const uint64_t id = log_.id_of(number);
    const std::optional<std::string> sound = is_entry(own, id) ? own : mend_entry(number, id);
    if (sound) {
      log_.troubles().clear(entry_trouble(number));
      for (std::string& name : blobs_named_by(decode_entry(*sound).change)) {
        const size_t hash = std::hash<std::string>()(name);
        if (!turn.blobs_read.contains(hash) && hashes.insert(hash).second) names.push_back(std::move(name));
      }
    }
    ++number;
  }
  blobs_.check(names, &kept_);
  turn.blobs_read.merge(hashes);
  turn.next = number;
}

std::optional<std::string> Scrubber::mend_entry(uint64_t number, uint64_t id) {
  const std::string key = entry_key(number);
  for (const int peer : replicas_.peers()) {
    std::string copy = replicas_.value_on(peer, key, kScrubTimeout).value_or("");
    if (!is_entry(copy, id)) continue;
    replicas_.save_again({key, copy}, kScrubTimeout);
    return copy;
  }
  if (std::optional<std::string> copy = gaps_.salvage(number, id)) return copy;
  log_.troubles().note(entry_trouble(number), "no coordinator in reach has a sound copy", 0s);
  return std::nullopt;
}

}  // namespace ringcheck::coordinator
