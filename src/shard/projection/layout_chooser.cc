#include "shard/projection/layout_chooser.h"

#include <new>

#include "base/error.h"
#include "base/memory_limit.h"
#include "shard/projection/cost_search.h"

namespace ringcheck {
namespace {

constexpr uint64_t kChooserSliceWork = 2 << 20;

struct Abandoned {};

}  // namespace

LayoutChooser::LayoutChooser(const Model& model, uint32_t members, uint32_t partitions)
    : layout_{{}, partitions},
      finished_(members < 2 || partitions < 2 || model.components().size() < 2 || model.initial_violation()) {
  if (!finished_) thread_ = std::jthread([this, &model, members] { search(model, members); });
}

LayoutChooser::~LayoutChooser() {
  abandoned_ = true;
  while (!work()) {
  }
}

std::optional<Layout> LayoutChooser::work() {
  if (!finished_) {
    may_search_.release();
    may_return_.acquire();
  }
  return finished_ ? std::optional(layout_) : std::nullopt;
}

// Any layout is right, so whatever goes wrong leaves the plain one. The job's own search will meet a bad
// state too and say so, unless it finds a violation first.
void LayoutChooser::search(const Model& model, uint32_t members) {
  may_search_.acquire();
  try {
    const Refusable refusable(Refusable::kLargeBytes);
    layout_.projection =
        shard::cheapest_projection(model, members, [this](uint64_t work) { count_work(work); });
  } catch (const InputError&) {      // NOLINT(bugprone-empty-catch)
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
  } catch (const Abandoned&) {       // NOLINT(bugprone-empty-catch)
  }
  finished_ = true;
  may_return_.release();
}

void LayoutChooser::count_work(uint64_t work) {
  slice_work_ += work;
  if (slice_work_ >= kChooserSliceWork && !abandoned_) {
    slice_work_ = 0;
    may_return_.release();
    may_search_.acquire();
  }
  if (abandoned_) throw Abandoned();
}

}  // namespace ringcheck
