#include "search/rounds/loans.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace ringcheck::search {
namespace {

constexpr size_t kStrides = 4;
// So that a borrower is seldom the last to end, a loan is at most this part of what the lender has left, and
// so many times the borrower's few.
constexpr uint64_t kLoanFactor = 4;

}  // namespace

Loans::Loans(Links& links, std::span<const MemberId> members, uint32_t self) {
  const size_t size = members.size();
  std::set<size_t> steps;
  for (size_t stride = 0; stride < kStrides && stride + 1 < size; ++stride) {
    const double power = std::pow(static_cast<double>(size), static_cast<double>(stride) / kStrides);
    const size_t step = std::max<size_t>(stride + 1, std::lround(power));
    steps.insert({step, size - step});
  }
  for (const size_t step : steps) {
    partners_.push_back(&links.to(members[(self + step) % size], Lane::kLoans));
  }
}

void Loans::begin_round(uint64_t round, bool lends, uint64_t few_states) {
  round_ = round;
  few_states_ = few_states;
  dry_ = !lends;
  lenders_ = dry_ ? std::vector<PeerLane*>() : partners_;
}

bool Loans::work(Shard& shard) {
  bool worked = false;
  for (PeerLane* link : partners_) {
    for (; !broken_ && hear(*link, shard); link->pop()) {
      worked = true;
    }
  }
  if (runs_low(shard) && !asked_ && !lenders_.empty()) {
    asked_ = true;
    lenders_.front()->send(encode(round_, Word::kWant, kLoanFactor * few_states_));
    lenders_.front()->await(true);
  }
  return worked;
}

bool Loans::runs_low(const Shard& shard) {
  const bool low = shard.unexpanded() <= few_states_;
  if (low && !dry_) {
    dry_ = true;
    for (PeerLane* link : partners_) {
      link->send(encode(round_, Word::kDry));
    }
  }
  return low;
}

// False if the link has nothing for this round or an earlier one.
bool Loans::hear(PeerLane& link, Shard& shard) {
  const std::optional<std::string_view> payload = link.peek();
  Reader reader(payload.value_or(""));
  uint64_t round = 0;
  Word word{};
  reader(round, word);
  if (!payload || round > round_) {
    return false;
  }
  const bool answers = asked_ && &link == lenders_.front();
  if (word == Word::kWant) {
    // To a member that is dry, that word is the answer.
    if (round == round_ && !runs_low(shard) && !dry_) {
      const uint64_t wanted = decode<uint64_t>(reader.rest()).value_or(0);
      link.send(encode(round_, Word::kLoan),
                shard.lend(std::min(wanted, shard.unexpanded() / kLoanFactor + 1)));
    }
    return true;
  }
  broken_ =
      !reader.ok() || round != round_ ||
      !(word == Word::kLoan ? answers && shard.borrow(reader.rest()) : std::erase(lenders_, &link) == 1);
  if (answers) {
    asked_ = false;
    link.await(false);
  }
  return true;
}

}  // namespace ringcheck::search
