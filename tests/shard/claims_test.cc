#include "shard/claims.h"

#include <gtest/gtest.h>

#include "shard/group.h"
#include "support/lanes_model.h"

namespace ringcheck::shard {
namespace {

const LanesOptions kClaimedLanes = {
    .lanes = 5, .length = 7, .progress_lanes = 2, .back_edges = true, .padding_words = 8};

TEST(Claims, ChangeNoLevelWhateverTheGroupAndItsRoom) {
  const auto model = lanes_model(kClaimedLanes);
  Group lone(model, {}, 1);
  const std::vector<Tally> expected = lone.finish();
  // The last two groups have relays, and the last has members that own nothing.
  for (const uint32_t size : {2, 5, 12, 20}) {
    for (const size_t open_claims : {2, 500, 100'000}) {
      Group group(model, {16}, size, {.batch_bytes = 300, .open_claims = open_claims}, size % 4 == 0 ? 4 : 0);
      group.close_level();
      group.claims = true;
      group.kept_states = open_claims == 500 ? 40 : UINT64_MAX;
      EXPECT_EQ(group.finish(true), std::vector(expected.begin() + 1, expected.end()));
      EXPECT_EQ(group.audit(), lone.audit());
    }
  }
}

TEST(Claims, SendFewOfTheRepeats) {
  Group whole(lanes_model(kClaimedLanes), {64}, 4);
  Group claimed(lanes_model(kClaimedLanes), {64}, 4);
  for (int level = 0; level < 6; ++level) claimed.close_level();
  claimed.claims = true;
  whole.finish();
  claimed.finish();
  EXPECT_LT(claimed.records_sent, whole.records_sent / 2);
}

TEST(Claims, LeaveAMemberOnlyItsShare) {
  const auto most_states = [](uint64_t kept_states) {
    Group group(lanes_model(kClaimedLanes), {4}, 4);
    group.close_level();
    group.claims = true;
    group.kept_states = kept_states;
    for (int level = 0; level < 15; ++level) group.close_level();
    uint64_t most = 0;
    for (const auto& member : group.members) most = std::max(most, member->unexpanded());
    return most;
  };
  EXPECT_LT(most_states(300), most_states(UINT64_MAX) / 2);
}

TEST(Claims, KeepAnyProgress) {
  ClaimWriter writer;
  const std::vector<Progress> all = {0, 127, 0, 128, 0, UINT32_MAX, 0, UINT32_MAX, UINT32_MAX - 127, 5};
  for (const Progress progress : all) {
    writer.add({{~uint64_t{progress}, 7}, progress});
  }
  const std::string bytes = writer.take();
  ClaimReader reader(bytes);
  for (const Progress progress : all) {
    Claim claim{};
    ASSERT_TRUE(reader.read(claim));
    EXPECT_EQ(claim.progress, progress);
    EXPECT_EQ(claim.fingerprint, (Fingerprint{~uint64_t{progress}, 7}));
  }
  EXPECT_TRUE(reader.done());
}

TEST(Claims, ThatAreMalformedMisroutedOrRetiredAreRefused) {
  Group group(lanes_model(kClaimedLanes), {8}, 2);
  for (int level = 0; level < 8; ++level) group.close_level();
  Shard& maker = *group.members[0];
  Shard& owner = *group.members[1];
  maker.send_claims();
  maker.expand(1000);
  maker.flush(1);
  const Batch batch = maker.next_batch().value();
  EXPECT_FALSE(maker.take_claims(1, batch.claims));
  EXPECT_FALSE(owner.take_claims(0, batch.claims.substr(0, batch.claims.size() - 1)));
  ASSERT_EQ(owner.take_claims(0, batch.claims), batch.records);
  const std::string answer = owner.next_answer(0).value();
  EXPECT_FALSE(maker.take_answer(1, answer + 'x'));
  EXPECT_FALSE(maker.take_answer(7, answer));
  EXPECT_TRUE(maker.take_answer(1, answer));
  EXPECT_FALSE(maker.take_answer(1, answer));

  Shard later(lanes_model(kClaimedLanes), {8});
  later.set_routes(std::vector(8, kRouteHere));
  later.retire(100);
  EXPECT_FALSE(later.take_claims(0, batch.claims));
}

}  // namespace
}  // namespace ringcheck::shard
