#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "language/build.h"
#include "support/listing.h"

namespace ringcheck::language_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Files : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = testing::TempDir() + "ringcheck-language-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    folder_ = pattern;
  }
  void TearDown() override { fs::remove_all(folder_); }

  fs::path save(const std::string& name, const std::string& text) {
    fs::create_directories((folder_ / name).parent_path());
    std::ofstream(folder_ / name, std::ios::binary) << text;
    return folder_ / name;
  }
  static std::string load_error(const fs::path& path) {
    return refusal_of([&] { build_program(load_variant(path)); });
  }

  fs::path folder_;
};

TEST_F(Files, ReadTheSameHoweverTheyWereSaved) {
  const std::string clean = "// A comment.\n" + in_process("\n  x = 1;  // Another.\n  assert(x == 1);\n");
  const std::string expected = dump(build(clean));
  const auto replaced = [&](const char* from, const char* to) {
    return std::regex_replace(clean, std::regex(from), to);
  };
  for (const std::string& saved : {"\xef\xbb\xbf" + clean, replaced("\n", "\r\n"), replaced("\n", "\r"),
                                   replaced(" ", "\t"), replaced("Another.", "Déjà vu, 環."),
                                   replaced("Another.", "Latin-1: d\xe9j\xe0"), replaced("\n$", "")}) {
    const Variant variant = load_variant(save("t.ring", saved));
    EXPECT_EQ(dump(build_program(variant)), expected) << saved;
    EXPECT_EQ(dump(build(saved)), expected) << saved;
    EXPECT_EQ(nlohmann::json::parse(nlohmann::json(variant).dump()).get<Variant>(), variant);
  }
}

TEST_F(Files, AreImportedOnceAndThenNeedNoDisk) {
  save("lib/sizes.ring", "import \"../rings/shared.ring\"; import \"hosts.ring\"; param N = BASE + 1;");
  save("lib/hosts.ring", "import \"./sizes.ring\"; host h { }");
  save("rings/shared.ring", "const BASE = 2;");
  const Variant variant = load_variant(
      save("rings/main.ring",
           R"(import "shared.ring"; import "../lib/sizes.ring"; import "main.ring"; fabric { loss = N; })"));
  fs::remove_all(folder_);
  EXPECT_EQ(variant.files[0].name, "main.ring");
  EXPECT_EQ(build_program(variant).loss, 3);
}

TEST_F(Files, AboveALinkedFolderAreThoseThatTheSystemFinds) {
  save("shared/lib/common.ring", R"(import "../limits.ring"; import "./sub/../more.ring";)");
  save("shared/lib/more.ring", "const MORE = 4;");
  save("shared/limits.ring", R"(import "lib/common.ring"; const THEIRS = 1;)");
  save("mine/limits.ring", "const MINE = 2;");
  fs::create_directory_symlink("../shared/lib", folder_ / "mine/link");
  std::vector<Variant> variants;
  for (const std::string imports :
       {R"(import "limits.ring"; import "link/common.ring";)",
        R"(import "link/common.ring"; import "limits.ring";)",
        R"(import "link/../../mine/limits.ring"; import "link/../limits.ring";)"}) {
    variants.push_back(
        load_variant(save("mine/main.ring", imports + "fabric { loss = THEIRS + MINE + MORE; }")));
  }
  fs::remove_all(folder_);
  for (const Variant& variant : variants) {
    EXPECT_EQ(build_program(variant).loss, 7);
  }
}

TEST_F(Files, MayImportEachOtherThroughLinkedFolders) {
  save("one/a.ring", R"(import "../second/b.ring"; import "../first/c.ring"; const A = 1;)");
  save("two/b.ring", R"(import "../first/a.ring"; const B = 2;)");
  save("one/c.ring", R"(import "../first/a.ring"; import "../second/b.ring"; const C = 4;)");
  fs::create_directory_symlink("one", folder_ / "first");
  fs::create_directory_symlink("two", folder_ / "second");
  const Variant variant =
      load_variant(save("main.ring", R"(import "first/a.ring"; fabric { loss = A + B + C; })"));
  fs::remove_all(folder_);
  EXPECT_EQ(build_program(variant).loss, 7);
}

TEST_F(Files, KeepTheirOrderIfOneIsImportedAgainThroughALink) {
  save("real/all.ring", R"(import "../lib/one.ring"; import "../lib/two.ring";)");
  save("real/one.ring", R"(import "../lib/all.ring"; const ONE = 1;)");
  save("real/two.ring", "const TWO = ONE + 1;");
  fs::create_directory_symlink("real", folder_ / "lib");
  const Variant variant = load_variant(save("main.ring", R"(import "lib/all.ring"; fabric { loss = TWO; })"));
  fs::remove_all(folder_);
  EXPECT_EQ(build_program(variant).loss, 2);
}

TEST_F(Files, ThatAreNoVariantsAreNeverQuoted) {
  fs::create_symlink("private/key", folder_ / "link.ring");
  for (const char* secret : {"hush.hush\n", "//hush\n", "const A = 1; hush\n", "\"hush"}) {
    const fs::path key = save("private/key", secret);
    for (const fs::path& main :
         {save("a.ring", R"(import "private/key"; fabric { })"),
          save("b.ring", R"(import "link.ring"; fabric { })"), folder_ / "link.ring", key}) {
      EXPECT_THAT(load_error(main),
                  testing::AllOf(HasSubstr("as a variant"), testing::Not(HasSubstr("hush"))));
    }
  }
}

TEST_F(Files, OfDeclarationsMayHaveAnyName) {
  save("sizes.inc", "const N = 2;");
  save("local.inc", "\n");
  save("notes.ring", "// Nothing yet.");
  const fs::path main =
      save("main", R"(import "sizes.inc"; import "local.inc"; import "notes.ring"; fabric { loss = N; })");
  EXPECT_EQ(build_program(load_variant(main)).loss, 2);
}

TEST_F(Files, AreNamedInErrors) {
  save("lib/bad.ring", "\nconst A = B;");
  EXPECT_THAT(load_error(save("a.ring", "import \"lib/bad.ring\";")), HasSubstr("lib/bad.ring:2:11: error"));
  EXPECT_THAT(load_error(save("b.ring", "import \"none.ring\";")),
              HasSubstr("b.ring:1:8: error: cannot read"));
  EXPECT_THAT(load_error(save("c.ring", "import \"lib\";")), HasSubstr("not a regular file"));
  EXPECT_THAT(load_error(save("d.ring", std::string("\xff\xfe/\0/\0", 6))), HasSubstr("UTF-16"));
  EXPECT_THAT(load_error(folder_ / "none.ring"), HasSubstr("No such file"));
  EXPECT_THAT(load_error(folder_), HasSubstr("Is a directory"));
}

TEST_F(Files, PastALimitAreRefusedAndNeverCutShort) {
  EXPECT_THAT(load_error(save("t.ring", "fabric { }" + repeated("\r\n", 600'000) + "invariant false;")),
              HasSubstr("larger than the limit"));
  for (int i = 0; i < 70; ++i) {
    save(std::to_string(i), "import \"" + std::to_string(i + 1) + "\";");
  }
  EXPECT_THAT(load_error(folder_ / "0"), HasSubstr("limit of 64 files"));
}

TEST_F(Files, OnDiskAreOutOfReachOfASubmittedVariant) {
  const std::string path = save("secret.ring", "fabric { }");
  EXPECT_THAT(error_of("import \"" + path + "\";"), HasSubstr("does not hold the file"));
}

TEST(VariantJson, IsRefusedWhenMalformed) {
  for (const char* text :
       {"7", "{}", R"({"files": []})", R"({"files": [1]})", R"({"files": [{"name": "a"}]})",
        R"({"files": [{"name": "a", "text": ""}], "defines": []})",
        R"({"files": [{"name": "a", "text": ""}], "defines": {"N": 1.5}})"}) {
    EXPECT_THAT(refusal_of([&] { nlohmann::json::parse(text).get<Variant>(); }),
                HasSubstr("malformed variant"));
  }
}

TEST(SourceLine, IsEmptyOutsideTheVariant) {
  const Variant variant = variant_of("one\ntwo");
  EXPECT_EQ(source_line(variant, {0, 2, 1}), "two");
  EXPECT_EQ(source_line(variant, {0, 3, 1}), "");
  EXPECT_EQ(source_line(variant, {1, 1, 1}), "");
}

TEST(Manual, HasExamplesThatAreSafe) {
  std::ifstream page(RINGCHECK_SOURCE_DIR "/docs/language.md");
  int examples = 0;
  for (std::string line; std::getline(page, line);) {
    if (line == "```ring") {
      std::string text;
      while (std::getline(page, line) && line != "```") {
        text += line + "\n";
      }
      EXPECT_EQ(verdict_of(text), "safe") << text;
      ++examples;
    }
  }
  EXPECT_GE(examples, 2);
}

}  // namespace
}  // namespace ringcheck::language_test
