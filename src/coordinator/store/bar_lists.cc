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

}  // namespace

std::string BarLists::seal_for(std::string_view pages) const {
  return to_hex(net::keyed_hash(key_, std::string("bars ").append(pages)).substr(0, 16));
}

std::string BarLists::list_of(std::span<const WorkerRevocation> bars) const {
  std::string pages;
  for (size_t first = 0; first < bars.size(); first += kBarsOnAPage) {
    const std::span page = bars.subspan(first, std::min(kBarsOnAPage, bars.size() - first));
    pages += to_hex(encode_entry({.change = {.revoked_workers = {page.begin(), page.end()}}}).value()) + '.';
  }
  return pages.empty() ? pages : pages + seal_for(pages);
}

// Call it with the mutex locked.
const std::string& BarLists::refresh() {
  log_.read([&](const JobIndex& index) {
    if (std::exchange(present_count_, index.bars().size()) != index.bars().size())
      present_ = list_of(index.bars());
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

bool BarLists::show(const std::string& list, const std::string& holder) {
  const std::string_view seal = seal_of(list);
  if (const std::lock_guard lock(mutex_); held_.contains(seal)) return true;
  const std::string right = seal_for(std::string_view(list).substr(0, list.size() - seal.size()));
  if (seal.size() != right.size() || CRYPTO_memcmp(seal.data(), right.data(), seal.size()) != 0) return true;

  const bool is_held = std::ranges::all_of(pages_of(list), [&](const Bars& page) {
    return log_.read([&](const JobIndex& index) { return bars_missing_from(index, page).empty(); });
  });
  const std::lock_guard lock(mutex_);
  if (is_held) held_.insert(right);
  if (!is_held && in_doubt_.size() < kMostListsInDoubt) in_doubt_.emplace(list, holder);
  return is_held;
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
