#include "stretch/owner/owner.h"

#include <type_traits>
#include <utility>

#include "search/proof/attempt.h"

namespace ringcheck::stretch {
namespace {

constexpr uint64_t kGapsPerBusyReport = 4;

}  // namespace

void Owner::enter(search::Links& links, MemberId dealer) {
  links_ = &links;
  dealer_ = &links.to(dealer, search::Lane::kControl);
  is_greeted_ = is_to_blame_ = false;
  setback_.reset();
  stock_.reset();
  told_.reset();
}

void Owner::greet(const Hello& hello) {
  if (hello.is_afresh) holdings_.reset();
  if (!holdings_) holdings_ = std::make_unique<Holdings>(setup_, vault_, effort_);
  stock_ = holdings_->reopen(*links_);
  is_greeted_ = true;
}

void Owner::attempt(const auto& act) {
  if (setback_) return;
  const std::optional<search::Mishap> mishap =
      search::attempt(act, "a member's stretches outgrew its memory");
  if (!mishap) return;
  give_up(mishap->setback);
  is_to_blame_ = mishap->is_of_machine;
}

void Owner::give_up(Setback setback) {
  setback_ = std::move(setback);
  holdings_.reset();
  report(setup_.now_us());
}

void Owner::obey(const std::vector<Order>& orders) {
  attempt([&] {
    for (const Order& order : orders) {
      std::visit(
          [&]<typename Kind>(const Kind& one) {
            if constexpr (std::is_same_v<Kind, Hello>) {
              greet(one);
            } else if (is_greeted_) {
              holdings_->obey(one);
            }
          },
          order);
    }
  });
}

bool Owner::work() {
  if (!is_greeted_ && !setback_) return false;
  bool worked = false;
  attempt([&] { worked = holdings_->work(); });
  const uint64_t now_us = setup_.now_us();
  if (is_report_due(now_us)) report(now_us);
  return worked;
}

bool Owner::has_new_standing() const {
  return !told_ || told_->line != vault_.held().line || told_->can_keep != vault_.can_keep();
}

bool Owner::is_report_due(uint64_t now_us) const {
  if (dealer_->blocked()) return false;
  if (!told_ || has_new_standing()) return true;
  const uint64_t since_us = now_us - told_->at_us;
  if (since_us >= setup_.config.tuning.suspect_after_us / kBeatsPerSuspicion) return true;
  if (!holdings_) return false;
  const uint64_t gap_us = holdings_->report_gap_us();
  if (!holdings_->is_idle()) return since_us >= kGapsPerBusyReport * gap_us && holdings_->has_news();
  // The first time that it runs dry after a grant, it asks for the next at once.
  return holdings_->grants() != told_->grants_when_idle ||
         (since_us >= gap_us && (!told_->is_idle || holdings_->has_news()));
}

void Owner::report(uint64_t now_us) {
  Report report;
  report.stock = std::exchange(stock_, {});
  report.setback = setback_;
  if (has_new_standing()) {
    const MemberConfig& config = setup_.config;
    report.standing = {config.domain,
                       config.memory_bytes - std::min(config.memory_bytes, config.program_bytes),
                       vault_.can_keep(), vault_.held()};
  }
  if (holdings_) holdings_->report(report);
  told_ = Told{now_us, vault_.held().line, vault_.can_keep(), report.is_idle,
               report.is_idle || !told_ ? report.grants : told_->grants_when_idle};
  dealer_->send(search::encode(Letter(std::move(report))));
}

}  // namespace ringcheck::stretch
