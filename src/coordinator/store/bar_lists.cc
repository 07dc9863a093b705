// A list is its pages, each with a dot behind it, and then the seal. A page is an entry of the job log in
// hex, so the log can take back any page at once.
#include "coordinator/store/bar_lists.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include "base/bookmark_file.h"
#include "base/printable.h"
#include "coordinator/common/encoding.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

using Bars = std::vector<WorkerRevocation>;

constexpr size_t kBarsOnAPage = 1024;
constexpr uint64_t kMostStrangeBytes = 1 << 20;  // Of a page, expanded.
constexpr size_t kMostAccusedWithoutResults = 16;
constexpr size_t kMostStrangePages = 8;
constexpr size_t kMostListsInDoubt = 64;  // Holders show theirs again.

std::vector<Bars> pages_of(std::string_view list) {
  std::vector<Bars> pages;
  for (size_t dot = 0; (dot = list.find('.')) != std::string_view::npos; list.remove_prefix(dot + 1))
    pages.push_back(decode_entry(from_hex(list.substr(0, dot)).value()).change.revoked_workers);
  return pages;
}

Bars bars_missing_from(const JobIndex& index, const Bars& page) {
  std::set<WorkerRevocation> missing(page.begin(), page.end());
  for (const WorkerRevocation& bar : index.bars()) missing.erase(bar);
  return {missing.begin(), missing.end()};
}

std::string seal_for(const std::string& key, std::string_view pages) {
  return to_hex(net::keyed_hash(key, std::string("bars ").append(pages)).substr(0, 16));
}

Bars bars_of_strange(std::string_view list) {
  Bars bars;
  for (size_t page = 0, dot = 0; page < kMostStrangePages && (dot = list.find('.')) != std::string_view::npos;
       ++page, list.remove_prefix(dot + 1)) {
    if (const auto change =
            change_of_strange_entry(from_hex(list.substr(0, dot)).value_or(""), kMostStrangeBytes))
      bars.insert(bars.end(), change->revoked_workers.begin(), change->revoked_workers.end());
  }
  return bars;
}

std::string accusation_of(const WorkerIdentity& worker) {
  return fmt::format("the worker {} ({}) may have been revoked under an earlier key", printable(worker.name),
                     printable(worker.id));
}

}  // namespace

BarLists::BarLists(std::string coordinator_key, JobLog& log)
    : coordinator_key_(std::move(coordinator_key)),
      key_(to_hex(net::keyed_hash(coordinator_key_, "bar lists"))),
      log_(log) {}

std::string BarLists::list_of(std::span<const WorkerRevocation> bars) const {
  std::string pages;
  for (size_t first = 0; first < bars.size(); first += kBarsOnAPage) {
    const std::span page = bars.subspan(first, std::min(kBarsOnAPage, bars.size() - first));
    pages += to_hex(encode_entry({.change = {.revoked_workers = {page.begin(), page.end()}}}).value()) + '.';
  }
  return pages.empty() ? pages : pages + seal_for(key_, pages);
}

// Call it with the mutex locked.
const std::string& BarLists::refresh() {
  log_.read([&](const JobIndex& index) {
    if (std::exchange(present_count_, index.bars().size()) == index.bars().size()) return;
    present_ = list_of(index.bars());
    std::erase_if(accused_, [&](const auto& accusation) {
      const bool is_revoked = index.revoked_workers().covers(accusation.first);
      if (is_revoked) log_.troubles().clear(accusation_of(accusation.first));
      return is_revoked;
    });
  });
  return present_;
}

std::string BarLists::present() {
  const std::lock_guard lock(mutex_);
  return refresh();
}

std::string BarLists::seal() {
  const std::lock_guard lock(mutex_);
  return std::string(seal_of(refresh()));
}

bool BarLists::is_genuine(std::string_view list) const {
  const std::string_view seal = seal_of(list);
  std::set<std::string> keys =
      log_.read([](const JobIndex& index) { return index.list_keys_before_restore(); });
  keys.insert({key_, coordinator_key_});
  return std::ranges::any_of(keys, [&](const std::string& key) {
    const std::string right = seal_for(key, list.substr(0, list.size() - seal.size()));
    return seal.size() == right.size() && CRYPTO_memcmp(seal.data(), right.data(), seal.size()) == 0;
  });
}

// It may be another cluster's list, whose names mean other workers here. The log would hold an undo or a
// longer bar in another form, and so lack it for ever.
std::string BarLists::endorse(const std::string& list) const {
  if (is_genuine(list)) return list;
  Bars bars = bars_of_strange(list);
  std::erase_if(bars, [](const WorkerRevocation& bar) {
    return bar.undo || bar.ids.empty() || bar.ids.size() > kMostIdsInABar;
  });
  for (WorkerRevocation& bar : bars) bar = {.ids = bar.ids};
  return list_of(bars);
}

bool BarLists::awaits_endorsing(const std::string& list) const {
  if (is_genuine(list)) return false;
  const Bars bars = bars_of_strange(list);
  return log_.read([&](const JobIndex& index) {
    const auto is_revoked = [&](const std::string& id) { return index.revoked_workers().ids.contains(id); };
    return std::ranges::any_of(
        bars, [&](const WorkerRevocation& bar) { return !std::ranges::all_of(bar.ids, is_revoked); });
  });
}

// Call it with the mutex locked.
void BarLists::note_accusation(const WorkerIdentity& worker, const std::string& holder) {
  const std::string& first = accused_.emplace(worker, holder).first->second;
  log_.troubles().note(
      accusation_of(worker),
      printable(first) +
          " has a list that says so, under a key that the job store lacks; if it is right, revoke that id",
      0s);
}

void BarLists::accuse(const WorkerIdentity& worker, const std::string& holder) {
  const std::lock_guard lock(mutex_);
  if (!log_.read([&](const JobIndex& index) { return index.revoked_workers().covers(worker); }))
    note_accusation(worker, holder);
}

BarLists::Accusations BarLists::accusations() {
  const std::lock_guard lock(mutex_);
  if (!accused_.empty()) refresh();
  return accused_;
}

// Gives whether the list may tell of a revocation that matters, and that the log has lost.
bool BarLists::note_strange(std::string_view list, const std::string& holder) {
  std::map<std::string, std::string> name_of_id;
  for (const WorkerRevocation& bar : bars_of_strange(list)) {
    for (const std::string& id : bar.ids) name_of_id[id] = bar.name.substr(0, 100);
  }
  const std::lock_guard lock(mutex_);
  return log_.read([&](const JobIndex& index) {
    bool matters = false;
    for (const WorkerIdentity& worker : index.known_workers()) {
      if (name_of_id.erase(worker.id) == 0 || index.revoked_workers().covers(worker)) continue;
      note_accusation(worker, holder);
      matters = true;
    }
    for (const auto& [id, name] : name_of_id) {
      const WorkerIdentity worker{name, id.substr(0, 100)};
      if (index.revoked_workers().covers(worker)) continue;
      if (accused_.size() < kMostAccusedWithoutResults) note_accusation(worker, holder);
      matters |= !accused_.contains(worker);
    }
    return matters;
  });
}

std::optional<std::string> BarLists::exchange(const std::string& list, const std::string& holder) {
  const std::string_view seal = seal_of(list);
  if (const std::lock_guard lock(mutex_); list.empty() || held_.contains(seal)) return refresh();
  if (!is_genuine(list)) return note_strange(list, holder) ? list : present();

  const bool is_held = std::ranges::all_of(pages_of(list), [&](const Bars& page) {
    return log_.read([&](const JobIndex& index) { return bars_missing_from(index, page).empty(); });
  });
  const std::lock_guard lock(mutex_);
  if (is_held) held_.emplace(seal);
  if (!is_held && in_doubt_.size() < kMostListsInDoubt) in_doubt_.emplace(list, holder);
  return is_held ? std::optional(refresh()) : std::nullopt;
}

bool BarLists::has_doubts() const {
  const std::lock_guard lock(mutex_);
  return !in_doubt_.empty();
}

void BarLists::save_missing() {
  for (std::unique_lock lock(mutex_); !in_doubt_.empty();) {
    const auto [list, holder] = *in_doubt_.begin();
    lock.unlock();
    size_t lost = 0;
    for (const Bars& page : pages_of(list)) {
      lost += log_.read([&](const JobIndex& index) { return bars_missing_from(index, page).size(); });
      log_.append(
          [&](const JobIndex& index) { return Change{.revoked_workers = bars_missing_from(index, page)}; });
    }
    if (lost > 0) {
      spdlog::warn("{} knows of revoked workers that the job log has lost; they are revoked again",
                   printable(holder));
    }
    lock.lock();
    in_doubt_.erase(list);
  }
}

}  // namespace ringcheck::coordinator
