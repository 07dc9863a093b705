#include "report/words.h"

#include <gmock/gmock.h>

#include "base/printable.h"

namespace ringcheck {
namespace {

TEST(Words, Numbers) {
  EXPECT_EQ(with_commas(5'000'000'042), "5,000,000,042");
  EXPECT_EQ(counted(1, "state"), "1 state");
  EXPECT_EQ(duration_text(200), "3 min 20 s");
}

TEST(Words, Lists) {
  EXPECT_EQ(listed({"a", "b", "c"}), "a, b and c");
  EXPECT_EQ(listed({"a", "b", "c"}, 2), "a, b and 1 more");
}

TEST(Words, AParagraphHangsUnderItsLead) {
  EXPECT_EQ((TextStyle{.columns = 34}).paragraph("> ", "the acknowledgement was lost on the way"),
            "> the acknowledgement was lost on\n  the way\n");
}

TEST(Words, OnlyWhatCouldSteerATerminalIsEscaped) {
  EXPECT_EQ(printable("caf\xc3\xa9 \xf0\x9f\x99\x82"), "caf\xc3\xa9 \xf0\x9f\x99\x82");
  EXPECT_EQ(printable("\x1b[2J\r\n"), "\\x1b[2J\\x0d\\x0a");
  EXPECT_EQ(printable("\xc2\x9b"), "\\xc2\\x9b");
  EXPECT_EQ(printable("\xe2\x80"), "\\xe2\\x80");
  EXPECT_EQ(markup_escaped("<a b='&'>"), "&#60;a b=&#39;&#38;&#39;&#62;");
}

}  // namespace
}  // namespace ringcheck
