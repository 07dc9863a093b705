// What generated code must be like, whatever the variant.
#include <elf.h>
#include <gmock/gmock.h>

#include <cstring>

#include "base/error.h"
#include "base/failed_check.h"
#include "compiler/compile.h"
#include "compiler/jit/native_module.h"
#include "compiler/layout/storage.h"
#include "language/frontend.h"

namespace ringcheck::compiler {
namespace {

template <typename Entry>
Entry entry_of(const std::string& object, size_t first, size_t index) {
  Entry entry;
  std::memcpy(&entry, &object.at(first + index * sizeof(Entry)), sizeof(Entry));
  return entry;
}

// The kinds of the references that the loader fills in.
std::set<uint32_t> relocations_of(const std::string& object) {
  std::set<uint32_t> kinds;
  const auto header = entry_of<Elf64_Ehdr>(object, 0, 0);
  for (size_t index = 0; index < header.e_shnum; ++index) {
    const auto section = entry_of<Elf64_Shdr>(object, header.e_shoff, index);
    for (size_t at = 0; section.sh_type == SHT_RELA && at < section.sh_size / sizeof(Elf64_Rela); ++at) {
      kinds.insert(ELF64_R_TYPE(entry_of<Elf64_Rela>(object, section.sh_offset, at).r_info));
    }
  }
  return kinds;
}

TEST(GeneratedCode, ReachesItsTablesAtAnyDistance) {
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/failover-ring.ring"));
  EXPECT_THAT(relocations_of(generate_code(program, {}, CodeEffort::kQuickToRun)),
              testing::ElementsAre(R_X86_64_64));
}

// Quick code has no relocations. So it must find its tables and memcpy() wherever it is put.
TEST(GeneratedCode, QuickCodeRunsAtAnyAddress) {
  const std::string object = make_object(CodeEffort::kQuickToCompile, [](Emitter& code) {
    const Function entry = code.define("", [&] { code.leave(code.table({7, 300, 9}, code.argument())); });
    code.define("run", [&] {
      code.copy_other_to_state(2);
      code.leave(code.call(entry, code.state_word(1)));
    });
  });
  auto first = load_object(CodeEffort::kQuickToCompile, object);
  const auto second = load_object(CodeEffort::kQuickToCompile, object);
  EXPECT_NE(first->find("run"), second->find("run"));
  first.reset();
  std::array<uint64_t, 2> state{};
  std::array<uint64_t, 2> other = {5, 1};
  EXPECT_EQ(second->find("run")(state.data(), nullptr, 0, other.data()), 300);
  EXPECT_EQ(state, other);
}

// A column and a queue between two neighbours, all in one word.
class Spills : public testing::Test {
 protected:
  Spills() {
    queue.range(Part::kValue) = queue.range(Part::kId) = Range(1, 2);
    for (Column* each : {&before_, &column, &after_}) {
      packer_.add(*each, each == &column ? 0 : 1);
    }
    queue.lay_out(1, packer_, 0);
    packer_.pack(components_, 1);
  }

  // Whether the code, given that argument, notes a spill. It must leave the neighbours alone.
  bool spills(int64_t argument, const std::function<void(Emitter&, Value)>& write) const {
    const auto module =
        load_object(CodeEffort::kQuickToCompile, make_object(CodeEffort::kQuickToCompile, [&](Emitter& code) {
                      code.define("run", [&] {
                        write(code, code.argument());
                        code.leave(code.noted(Emitter::kSpillSlot));
                      });
                    }));
    uint64_t state = 0;
    std::array<uint64_t, 3> notes{};
    const int64_t noted =
        module->find("run")(&state, reinterpret_cast<uint8_t*>(&notes[2]), argument, nullptr);
    EXPECT_EQ(state & ~components_[0].mask[0], 0U) << argument;
    return noted != 0;
  }

  Column column{Range(1, 4)};
  Queue queue;

 private:
  Column before_{Range(0, 255)};
  Column after_{Range(0, 1)};
  Packer packer_;
  std::vector<Component> components_{2};
};

TEST_F(Spills, OfValuesAreNotedAndReachNoNeighbour) {
  for (const int64_t value : {-1, 0, 1, 4, 5, 1000}) {
    const bool fits = value >= 1 && value <= 4;
    EXPECT_NE(spills(value, [&](Emitter& code, Value given) { column.set(code, given); }), fits);
    EXPECT_NE(spills(value, [&](Emitter& code, Value given) { column.add(code, given - 1); }), fits);
    EXPECT_NE(spills(value, [&](Emitter& code, Value given) { Column::set_all(code, {{&column, given}}); }),
              fits);
    EXPECT_NE(spills(value, [&](Emitter& code, Value given) { queue.push(code, {{Part::kValue, given}}); }),
              value == 1);
  }
}

TEST_F(Spills, OfAnIndexOrAFullQueueAreNoted) {
  for (const int64_t count : {1, 2, 70}) {
    EXPECT_EQ(spills(count, [&](Emitter& code, Value given) { column.set(code, given - 1, 4); }), count > 1);
    const auto push = [&](Emitter& code, Value given) {
      code.for_range(0, given, [&](Value) { queue.push(code, {{Part::kValue, 2}, {Part::kId, 2}}); });
    };
    EXPECT_EQ(spills(count, push), count > 1);
  }
}

// The variable's type is narrowed behind the front end's back, as if an analysis had been wrong.
std::shared_ptr<const Model> with_too_narrow_a_type(const std::string& length) {
  Program program = build_program({{{"a.ring", R"(
      param N = 1; fabric { } host h { mem w: 0..N; }
      process p on h { var x: 0..3 = any(0, 1); x = 3 * x; var y: 0..1 = any(0, 1); assert(x + y < 4 || w == 0); }
      service s on h { w = 0; })"}},
                                   {{"N", length}}});
  std::ranges::find(program.threads[0].variables, "x", &Variable::name)->type.high = 1;
  return compile(program, {kSmallSteps});
}

// Breadth-first, to the first finding.
std::optional<ViolationKind> first_finding(const Model& model) {
  const std::unique_ptr<Expander> expander = model.expander();
  std::vector<uint64_t> level(model.initial_state().begin(), model.initial_state().end());
  std::optional<ViolationKind> kind;
  while (!kind && !level.empty()) {
    const std::vector<uint64_t> parents = std::exchange(level, {});
    finish_batch(*expander, expander->expand(parents), [&](const Expansion& part) {
      level.insert(level.end(), part.records.begin(), part.records.end());
      kind = part.findings.empty() ? kind : part.findings[0].kind;
    });
  }
  return kind;
}

TEST(GeneratedCode, FailsACheckAtASpillAndRaisesAnAlarmInAProof) {
  EXPECT_THAT([] { first_finding(*with_too_narrow_a_type("1")); },
              testing::ThrowsMessage<FailedCheck>(testing::HasSubstr("has no room for")));
  EXPECT_EQ(first_finding(*with_too_narrow_a_type("any")), ViolationKind::kRange);
}

}  // namespace
}  // namespace ringcheck::compiler
