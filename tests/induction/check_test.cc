// The last pass trusts nothing of an invariant.
#include "induction/check/check.h"

#include <gmock/gmock.h>

#include "induction/check/saved_invariant.h"

namespace ringcheck::induction {
namespace {

using testing::HasSubstr;

// It counts to the length, and writes each count to a ring of four slots. The last write must never be lost.
class CountingSystem : public testing::Test {
 protected:
  CountingSystem() {
    system_.length = bounded_symbol("length", 1);
    system_.views.push_back({.name = "ring", .fields = {index_, value_, symbol("writer")}, .slots = 4});
    system_.moves.push_back({.name = "the counter",
                             .guard = {{.holds = count_ < system_.length}},
                             .updates = {{count_, count_ + 1}},
                             .records = {{0, {count_, count_ + 1, 1}}},
                             .serves = {0}});
    const std::vector<Term> read = {symbol("laps"), symbol("read"), symbol("by")};
    system_.hazards.push_back({"a lost write",
                               {{.kind = Premise::kRead, .inputs = read, .view = 0, .low = count_ - 1},
                                {.holds = count_ > 0 && differ(read[1], count_)}}});
    system_.done = equal(count_, system_.length);
    system_.threads.push_back({0, {{{{{{.holds = count_ >= system_.length}}}}}}});
  }

  std::string complaint(Formula state, Formula slots, std::vector<Term> splits = {}) {
    const Control control(splits.size());
    try {
      check_invariant(system_,
                      loaded(system_, saved(system_, {std::move(splits), {{control, {state, {slots}}}}})),
                      effort_);
      return "";
    } catch (const Unproved& unproved) {
      return unproved.what();
    }
  }

  Formula in_range() const { return count_ <= system_.length; }
  Formula is_recent(int slots) const { return count_ - slots <= index_ && index_ < count_; }
  Formula has_count() const { return index_ < 0 || equal(value_, index_ + 1); }

  Effort effort_{UINT64_MAX};
  TermPool pool_{effort_};
  System system_;
  Term count_ = system_.add_counter("count");
  Term index_ = symbol("index");
  Term value_ = symbol("value");
};

TEST_F(CountingSystem, AnInvariantPasses) {
  EXPECT_EQ(complaint(in_range(), is_recent(4) && has_count()), "");
}

TEST_F(CountingSystem, ItMustHoldAtTheStart) {
  EXPECT_THAT(complaint(in_range() && count_ > 0, is_recent(4) && has_count()), HasSubstr("after the start"));
  EXPECT_THAT(complaint(in_range(), is_recent(3) && has_count()), HasSubstr("after the start"));
}

TEST_F(CountingSystem, EachMoveMustKeepIt) {
  const std::string broken = "after a move of the counter";
  EXPECT_THAT(complaint(count_ < 1000, is_recent(4) && has_count()), HasSubstr(broken));
  EXPECT_THAT(complaint(in_range(), is_recent(4) && has_count() && value_ < 500), HasSubstr(broken));
  EXPECT_THAT(complaint(in_range(), is_recent(4) && has_count() && (index_ >= 0 || count_ < 3)),
              HasSubstr(broken));
  EXPECT_THAT(complaint(in_range(), is_recent(4) && has_count(), {as_number(count_ > 900)}),
              HasSubstr(broken));
}

TEST_F(CountingSystem, ItMustRuleOutEachHazardAndDeadlock) {
  EXPECT_THAT(complaint(in_range(), is_recent(4)), HasSubstr("a lost write"));
  EXPECT_THAT(complaint(true, is_recent(4) && has_count()), HasSubstr("a deadlock"));
}

TEST_F(CountingSystem, ItMaySpeakOnlyOfTheStateAndOfItsOwnRecord) {
  const Term input = system_.hazards[0].guard[0].inputs[1];
  for (const Formula state : {in_range() && input > 0, in_range() && index_ < count_})
    EXPECT_THAT(complaint(state, is_recent(4) && has_count()), HasSubstr("does not fit"));
}

}  // namespace
}  // namespace ringcheck::induction
