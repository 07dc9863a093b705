#include "search/links/links.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <utility>

#include "search/links/grid.h"

namespace ringcheck::search {
namespace {

// Holds what one end has sent.
struct Wire : MemberNetwork {
  void send(MemberId /*to*/, Message message) override { in_flight.push_back(std::move(message)); }

  std::vector<Message> in_flight;
};

class LinkPair : public testing::Test {
 protected:
  // Delivers what is in flight in a random order, but for `loss_percent` of it, and lets time pass.
  void carry(uint32_t loss_percent) {
    for (const MemberId from : {1, 2}) {
      std::vector<Message> frames = std::exchange((from == 1 ? left_wire : right_wire).in_flight, {});
      std::ranges::shuffle(frames, random);
      for (const Message& frame : frames) {
        if (random() % 100 >= loss_percent) {
          (from == 1 ? right : left).accept(from, *Framer{7, 3 - from}.open(from, *frame), frame);
        }
      }
    }
    now_us += 50'000;
    left.tick(now_us);
    right.tick(now_us);
  }

  std::mt19937_64 random{1};
  uint64_t now_us = 0;
  Wire left_wire;
  Wire right_wire;
  Links left{{1, 0}, {7, 1}, left_wire, {}};
  Links right{{1, 0}, {7, 2}, right_wire, {}};
  PeerLane& out = left.to(2, Lane::kLevels);
  PeerLane& in = right.to(1, Lane::kLevels);
};

TEST_F(LinkPair, PayloadsOfAnySizeArriveOnceAndInOrder) {
  std::vector<std::string> sent;
  for (const size_t bytes : {0, 1, 100, 128 << 10, 3 << 20, 5, (128 << 10) + 1, 9}) {
    sent.emplace_back(bytes, static_cast<char>('a' + sent.size()));
    out.send(std::string_view(sent.back()).substr(0, bytes / 3),
             std::string_view(sent.back()).substr(bytes / 3));
  }
  std::vector<std::string> got;
  for (int rounds = 0; rounds < 500; ++rounds) {
    carry(30);
    for (; in.peek(); in.pop()) {
      got.emplace_back(*in.peek());
    }
  }
  EXPECT_TRUE(got == sent);
  EXPECT_FALSE(out.blocked());
}

TEST_F(LinkPair, NoProbeIsSentWhileAReplyIsStillToBeExpected) {
  left.expect_replies_within(400'000);
  out.send("lost");
  carry(100);
  for (int rounds = 0; rounds < 6; ++rounds) {
    carry(0);
    EXPECT_TRUE(left_wire.in_flight.empty());
  }
  for (int rounds = 0; rounds < 6; ++rounds) carry(0);
  EXPECT_EQ(in.peek(), "lost");
}

TEST_F(LinkPair, AResetLinkDoesNotWaitForThatReply) {
  left.expect_replies_within(400'000);
  out.send("lost");
  carry(100);
  left.reset(2);
  for (int rounds = 0; rounds < 4; ++rounds) carry(0);
  EXPECT_EQ(in.peek(), "lost");
}

TEST_F(LinkPair, AReceiverThatTakesNothingHoldsOneWindowAndIsNoSuspect) {
  for (int payloads = 0; payloads < 50; ++payloads) {
    out.send(std::string(100'000, 'x'));
  }
  for (int rounds = 0; rounds < 200; ++rounds) {
    carry(0);
  }
  EXPECT_TRUE(out.blocked());

  std::vector<MemberId> suspects;
  left.add_suspects(suspects);
  EXPECT_TRUE(suspects.empty());
  size_t held_bytes = 0;
  for (; in.peek(); in.pop()) {
    held_bytes += in.peek()->size();
  }
  EXPECT_LT(held_bytes, in.window_bytes() + 102'000);
}

TEST_F(LinkPair, APeerIsNoSuspectWhileItsDataComesOnAnotherLane) {
  in.await(true);
  for (const bool sending : {true, false}) {
    for (int rounds = 0; rounds < 200; ++rounds) {
      if (sending) {
        left.to(2, Lane::kPieces).send("piece");
      }
      right_wire.in_flight.clear();  // No probe gets through.
      carry(0);
    }
    std::vector<MemberId> suspects;
    right.add_suspects(suspects);
    EXPECT_EQ(suspects.empty(), sending);
  }
}

TEST_F(LinkPair, FramesOfAnotherEpochJobOrMemberAreRefused) {
  out.send("hello");
  const Message frame = left_wire.in_flight.at(0);
  EXPECT_FALSE((Framer{8, 2}.open(1, *frame)));
  EXPECT_FALSE((Framer{7, 3}.open(1, *frame)));
  EXPECT_FALSE((Framer{7, 2}.open(1, frame->substr(0, frame->size() - 1))));
  Links newer({1, 1}, {7, 2}, right_wire, {});
  EXPECT_FALSE(newer.accept(1, Framer{7, 2}.open(1, *frame).value(), frame));
  EXPECT_EQ(newer.ready(Lane::kLevels), nullptr);
}

TEST(Grid, EveryRecordArrivesInTwoHopsAndEveryReportIsCountedOnce) {
  for (uint32_t members = 1; members <= 40; ++members) {
    const Grid grid(members, 3);
    for (uint32_t to = 0; to < members; ++to) {
      std::vector<int> heard(members);
      std::vector<uint32_t> column = grid.column_of(to);
      column.push_back(to);
      for (const uint32_t relay : column) {
        ++heard[relay];
        for (const uint32_t from : grid.feeders_of(relay)) {
          ++heard[from];
          EXPECT_EQ(grid.next_hop(from, to), relay);
          EXPECT_EQ(std::ranges::count(grid.relays_of(from), relay), 1);
        }
        EXPECT_EQ(grid.next_hop(relay, to), to);
      }
      EXPECT_EQ(heard, std::vector<int>(members, 1));
    }
  }
}

}  // namespace
}  // namespace ringcheck::search
