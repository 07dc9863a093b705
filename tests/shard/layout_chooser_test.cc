#include "shard/projection/layout_chooser.h"

#include <gtest/gtest.h>

#include "compiler/compile.h"
#include "language/frontend.h"
#include "shard/group.h"
#include "support/lanes_model.h"

namespace ringcheck::shard {
namespace {

struct Traffic {
  double remote_share = 0;
  double imbalance = 0;
};

Traffic traffic_of(const LanesOptions& options, const Layout& layout, uint32_t size) {
  Group group(lanes_model(options), layout, size);
  uint64_t busiest = 0;
  for (LevelSummary level = group.close_level(); level.found.count > 0; level = group.close_level()) {
    std::vector<uint64_t> loads(size);
    for (const PartitionSummary& part : level.partitions)
      loads[group.owners[part.partition]] += part.found.count;
    busiest += std::ranges::max(loads);
  }
  const auto states = static_cast<double>(lanes_state_count(options));
  EXPECT_EQ(group.audit().count, lanes_state_count(options));
  return {static_cast<double>(group.records_sent) / states, static_cast<double>(busiest * size) / states};
}

// Lanes in two components: one bit, which is too skewed to project on, and the rest, which every step
// changes.
class LopsidedModel final : public Model {
 public:
  size_t state_words() const override { return 2; }
  std::span<const uint64_t> initial_state() const override { return lanes_->initial_state(); }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const Component> components() const override { return components_; }
  std::span<const BitField> progress_fields() const override { return {}; }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override { return lanes_->expander(); }

 private:
  std::shared_ptr<const Model> lanes_ = lanes_model({.lanes = 8, .length = 6});
  std::vector<Component> components_ = {{"bit", {4, 0}}, {"rest", {~uint64_t{4}, ~uint64_t{0}}}};
};

TEST(LayoutChooser, CutsTrafficAndKeepsBalance) {
  const LanesOptions options = {.lanes = 8, .length = 6, .padding_words = 3};
  const Layout layout = choose_layout(*lanes_model(options), 8, 256);
  EXPECT_EQ(layout, choose_layout(*lanes_model(options), 8, 256));
  EXPECT_EQ(layout.partitions, 256);
  const Traffic traffic = traffic_of(options, layout, 8);
  EXPECT_LT(traffic.remote_share, 0.2);
  EXPECT_LT(traffic.imbalance, 1.15);
}

TEST(LayoutChooser, FallsBackOnThePlainHash) {
  EXPECT_TRUE(choose_layout(LopsidedModel(), 32, 1024).projection.empty());
  EXPECT_TRUE(choose_layout(*lanes_model({.lanes = 3, .length = 3}), 1000, 4096).projection.empty());
  EXPECT_TRUE(choose_layout(*lanes_model({.lanes = 1, .length = 9}), 4, 64).projection.empty());
  EXPECT_TRUE(choose_layout(*lanes_model({.lanes = 4, .length = 1}), 4, 64).projection.empty());
  EXPECT_TRUE(choose_layout(*lanes_model({.lanes = 6, .length = 6}), 1, 64).projection.empty());
}

TEST(Layout, PlainHashIsEven) {
  const Traffic traffic = traffic_of({.lanes = 4, .length = 30}, {{}, 1024}, 16);
  EXPECT_LT(traffic.imbalance, 1.12);
}

TEST(Layout, KnowsWhatIsValid) {
  EXPECT_TRUE(is_valid({{}, kMaxPartitions}, 2));
  EXPECT_TRUE(is_valid({{1, 0}, 3}, 2));
  EXPECT_FALSE(is_valid({{}, 0}, 2));
  EXPECT_FALSE(is_valid({{}, kMaxPartitions + 1}, 2));
  EXPECT_FALSE(is_valid({{1}, 3}, 2));
}

TEST(LayoutChooser, CanBeDroppedAtAnyPoint) {
  const auto model =
      compile(build_program(load_variant(RINGCHECK_SOURCE_DIR "/tests/cli/slow-step.ring", {})));
  for (const int calls : {0, 1, 3}) {
    LayoutChooser chooser(*model, 8, 256);
    for (int call = 0; call < calls; ++call) EXPECT_FALSE(chooser.work());
  }
}

}  // namespace
}  // namespace ringcheck::shard
