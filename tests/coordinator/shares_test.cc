#include "coordinator/api/shares.h"

#include <gtest/gtest.h>

namespace ringcheck::coordinator {
namespace {

TEST(Turns, ANewcomerPassesALongQueue) {
  Turns turns(4);
  std::string started;
  const auto join = [&](char user) { return turns.join({user}, [&started, user] { started += user; }); };
  for (int i = 0; i < 500; ++i) join('a');
  EXPECT_EQ(started, "aa");
  for (const char user : {'b', 'b', 'c', 'd'}) join(user);
  EXPECT_EQ(started, "aabc");
  turns.give_back("a");
  EXPECT_EQ(started, "aabcd");
}

TEST(Turns, UsersAlternateAndMayLeave) {
  Turns turns(1);
  std::string started;
  const auto join = [&](char user) { return turns.join({user}, [&started, user] { started += user; }); };
  EXPECT_FALSE(turns.leave("a", join('a')));
  for (const char user : {'a', 'a', 'b', 'b'}) join(user);
  EXPECT_TRUE(turns.leave("c", join('c')));
  for (int i = 0; i < 5; ++i) turns.give_back({started.back()});
  EXPECT_EQ(started, "ababa");
}

TEST(Holdings, EachUserLeavesRoomForTheNext) {
  Holdings bytes(50, 100);
  const Holdings::Share first(bytes, "a", 50);
  Holdings::Share second(bytes, "b", 24);
  EXPECT_FALSE(bytes.has_room("a"));
  EXPECT_TRUE(bytes.has_room("b"));
  second.resize(25);
  EXPECT_FALSE(bytes.has_room("b"));
  EXPECT_TRUE(bytes.has_room("c"));
  {
    const Holdings::Share third(bytes, "c", 25);
    EXPECT_FALSE(bytes.has_room("d"));
  }
  EXPECT_TRUE(bytes.has_room("d"));
}

}  // namespace
}  // namespace ringcheck::coordinator
