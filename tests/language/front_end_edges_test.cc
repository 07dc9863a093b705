#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

Program built_from(const std::string& text) { return build_program({{{"t.ring", text}}}); }

TEST(FrontEndEdges, AnotherRecordIsRefusedWhereverOneBelongs) {
  for (const std::string_view use :
       {"host c {{ mem w: Mine = {}; }} process p on a {{ }}", "const K = {}; process p on a {{ w = K; }}",
        "const K = true ? Mine() : {}; process p on a {{ }}", "process p on a {{ w = flag ? Mine() : {}; }}",
        "process p on a {{ compare_swap(q, b.w, {}, Mine(), w); }}",
        "param P: Mine = {}; process p on a {{ }}", "param P = {}; process p on a {{ w = P; }}",
        "process p on a {{ w = any(Mine(), {}); }}", "process p on a {{ w = max(w, {}); }}",
        "const K = min(3, {}); process p on a {{ w = K; }}", "process p on a {{ w += {}; }}",
        "process p on a {{ w = w + {}; }}", "process p on a {{ cpu_compare_swap(w, Mine(), {}); }}"}) {
    const auto with = [&](const char* value) {
      return built_from(
          "struct Mine { x: bool; y: bool; } struct Other { n: 0..2; } fabric { } host b { mem w: Mine; }"
          "host a { mem w: Mine; mem flag: bool; } qp q: a <-> b;" +
          fmt::format(fmt::runtime(use), value));
    };
    EXPECT_NO_THROW(with("Mine(y = true)")) << use;
    EXPECT_THAT([&] { with("Other(n = 2)"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("'Other'")))
        << use;
  }
}

TEST(FrontEndEdges, AnAtomicGivesTheRecordOfItsWord) {
  const auto into = [](const std::string& word) {
    return built_from(
        "struct Mine { x: bool; } struct Other { y: bool; } fabric { }"
        "host h { mem mine: Mine; mem other: Other; } process p on h { " +
        word + " = cpu_compare_swap(other, Other(), Other()); }");
  };
  EXPECT_NO_THROW(into("other"));
  EXPECT_THROW(into("mine"), InputError);
}

TEST(FrontEndEdges, TheVariantOfAnOldTraceMayMixRecords) {
  const std::string text =
      "struct Mine { x: bool; } struct Other { y: bool; } fabric { } host h { mem w: Mine = Other(); } "
      "process p on h { }";
  EXPECT_NO_THROW(build_program({.files = {{"t.ring", text}}, .fabric = 5}));
}

}  // namespace
}  // namespace ringcheck
