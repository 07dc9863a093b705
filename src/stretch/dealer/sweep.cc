#include "stretch/dealer/sweep.h"

#include <algorithm>
#include <utility>

namespace ringcheck::stretch {
namespace {

void check_group(bool holds, const char* what) {
  if (!holds) throw Setback{Setback::kFailedCheck, what};
}

}  // namespace

Sweep::Sweep(Totals start, MemberId holder)
    : totals_(std::move(start)),
      feeder_(holder),
      first_line_(totals_.line),
      found_(totals_.states.count),
      entering_(totals_.exits) {}

void Sweep::check_totals() const {
  check_group(totals_.is_intact(), "the totals of a proof changed in memory");
}

bool Sweep::has_ended() const {
  if (totals_.line < kEndless) return false;
  check_totals();
  return true;
}

void Sweep::deal(uint64_t high, MemberId owner) { dealt_.push_back({{frontier(), high}, owner}); }

Dealt& Sweep::stretch_of(MemberId owner, uint64_t low) {
  const auto found =
      std::ranges::lower_bound(dealt_, low, {}, [](const Dealt& one) { return one.values.low; });
  check_group(found != dealt_.end() && found->values.low == low && found->owner == owner,
              "a member reported a stretch that is not its own");
  return *found;
}

void Sweep::take(MemberId from, const Report& report) {
  for (const Account& account : report.accounts) {
    Dealt& stretch = stretch_of(from, account.low);
    check_group(!stretch.is_closed, "a stretch changed after it was closed");
    found_ += account.found.count - std::exchange(stretch.account, account).found.count;
  }
  if (!report.coverage.empty()) {
    check_totals();
    add_coverage(report.coverage, totals_.coverage);
    totals_.seal = totals_.checksum();
  }
  for (const Account& audit : report.audits) {
    Dealt& stretch = stretch_of(from, audit.low);
    check_group(stretch.is_closed && audit == stretch.account, "a stretch's audit differs from its report");
    stretch.audit = audit;
  }
}

const Dealt* Sweep::close_next() {
  if (closed_ == dealt_.size()) return nullptr;
  Dealt& stretch = dealt_[closed_];
  if (!stretch.account.is_dry || stretch.account.in.batches < entering_.batches) return nullptr;
  entering_ = stretch.account.out;
  stretch.is_closed = true;
  ++closed_;
  return &stretch;
}

std::optional<Dealt> Sweep::finalise_next() {
  if (dealt_.empty() || !dealt_.front().audit) return std::nullopt;
  const Dealt stretch = dealt_.front();
  const Account& account = stretch.account;
  check_totals();
  check_group(stretch.audit == account, "a stretch's account changed in memory");
  check_group(account.low == totals_.line && account.in == totals_.exits,
              "a stretch's entries are not the exits of the one before");
  const uint64_t entries = stretch.values.low == 0 ? 1 : account.in.states.count;
  const uint64_t states = account.found.count + account.out.states.count;
  check_group(states >= entries && (states == 0 || entries > 0),
              "a stretch's states do not follow from its entries");
  check_group(stretch.values.high < kEndless || account.out.batches == 0, "the last stretch has exits");
  totals_.line = stretch.values.high;
  totals_.states += account.found;
  totals_.transitions += account.transitions;
  totals_.exits = account.out;
  totals_.seal = totals_.checksum();
  feeder_ = stretch.owner;
  dealt_.pop_front();
  --closed_;
  return stretch;
}

bool Sweep::needs(MemberId member) const {
  return member == feeder_ || std::ranges::count(dealt_, member, &Dealt::owner) > 0;
}

}  // namespace ringcheck::stretch
