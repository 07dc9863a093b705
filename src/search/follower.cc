#include "search/follower.h"

#include <algorithm>

namespace ringcheck::search {
namespace {

// A speed measured over less time is noise.
constexpr uint64_t kLeastMeasuredUs = 2'000;

bool takes_back_open_level(Shard& shard) {
  try {
    shard.abandon_level();
    return true;
  } catch (const ScratchError&) {
    return false;
  }
}

}  // namespace

void Follower::enter(Epoch epoch, MemberId leader) {
  links_ = std::make_shared<Links>(epoch, Framer{context_.job, context_.config.self},
                                   *context_.environment.network, context_.config.tuning);
  leader_ = leader;
  survey_.reset();
  answered_ = false;
}

void Follower::obey(MemberId from, Control control, std::string_view bytes) {
  if (from != leader_) {
    return;
  }
  if (control == Control::kSurvey) {
    take_survey(decode<Survey>(bytes).value_or(Survey{}));
  } else if (control == Control::kHalt) {
    halt();
  } else if (control == Control::kPlan && answered_) {
    take_plan(bytes);
  }
}

void Follower::take_survey(Survey survey) {
  if (run_) {
    const auto listed = [&](MemberId member) { return std::ranges::binary_search(survey.listed, member); };
    const bool all_entered = run_->established() || run_->setting().links->epoch() == survey.established;
    if (all_entered && std::ranges::all_of(last_members_, listed)) {
      run_->ask_pause();
      if (run_->active()) {
        const Standing standing{run_->setting().links->epoch(), run_->setting().plan.members};
        links_->to(leader_, Lane::kControl).send(encode(Control::kPausing, standing));
      }
    } else {
      halt();
    }
  }
  survey_ = std::move(survey);
}

void Follower::halt() {
  if (!run_) {
    return;
  }
  const Setting& setting = run_->setting();
  note_loads();
  if (run_->active() || setting.trouble) {
    last_.halted = setting.links->epoch();
  } else if (setting.searches()) {
    return;
  }
  // After any other trouble, its memory is not to be trusted.
  const bool sound = !setting.trouble || setting.trouble->kind == TroubleKind::kDeserted ||
                     setting.trouble->kind == TroubleKind::kDamagedLog;
  run_.reset();
  if (context_.share && !(sound && takes_back_open_level(context_.share->shard))) {
    context_.share.reset();
  }
}

void Follower::give_up(Trouble trouble) {
  last_trouble_ = trouble.what;
  last_.trouble = std::move(trouble);
  halt();
  if (!survey_) {
    links_->to(leader_, Lane::kControl).send(encode(Control::kAlarm));
  }
}

void Follower::note_loads() {
  const Setting& setting = run_->setting();
  Gauge& gauge = context_.gauge;
  const bool measured = run_->established() && gauge.work.size() == setting.plan.layout.partitions;
  last_.layout = setting.plan.layout;
  last_.loads.clear();
  uint64_t total_work = 0;
  for (const uint32_t partition : setting.owned) {
    last_.loads.push_back({partition, measured ? gauge.work[partition] : 0,
                           context_.share ? context_.share->shard.memory_bytes(partition) : 0});
    total_work += last_.loads.back().work;
  }
  if (total_work > 0 && gauge.busy_us >= kLeastMeasuredUs) {
    gauge.work_per_second = std::max<uint64_t>(total_work * 1'000'000 / gauge.busy_us, 1);
  }
}

void Follower::send_inventory() {
  if (run_ && run_->setting().searches()) {
    last_.paused = run_->setting().links->epoch();
    note_loads();
  }
  Inventory inventory = last_;
  inventory.news = context_.knowledge.news_from(survey_->known_levels);
  inventory.known_levels = context_.knowledge.ledger.size();
  inventory.group_size = last_members_.size();
  if (context_.share && context_.share->resumable) {
    inventory.memory_level = context_.share->level;
    inventory.in_memory = context_.share->partitions;
  }
  inventory.budget_bytes = context_.capacity_bytes();
  inventory.work_per_second = context_.gauge.work_per_second;
  if (const Log* log = context_.log.get()) {
    inventory.log_layout = log->layout();
    inventory.checkpoints = log->checkpoints();
  }
  links_->to(leader_, Lane::kControl).send(encode(Control::kInventory, inventory));
  survey_.reset();
  answered_ = true;
}

void Follower::take_plan(std::string_view bytes) {
  Plan plan;
  News news;
  Reader reader(bytes);
  reader(plan, news);
  run_.reset();
  last_ = {};
  answered_ = false;
  Knowledge& knowledge = context_.knowledge;
  const size_t state_words = context_.model->state_words();
  const bool sound = reader.ok() && plan.is_sound(state_words) && knowledge.learn(news, state_words) &&
                     std::ranges::count(plan.participants, context_.config.self) == 1 &&
                     (plan.level == 0 || plan.level < knowledge.ledger.size());
  if (!sound) {
    context_.share.reset();
    last_.halted = links_->epoch();
    give_up({TroubleKind::kFailedCheck, "the leader's plan or ledger is at odds with this member's"});
    return;
  }
  last_members_.assign(plan.participants.begin(), plan.participants.begin() + plan.members);
  run_ = std::make_unique<Run>(context_, links_, std::move(plan));
}

bool Follower::work() {
  bool worked = run_ && run_->work();
  if (run_ && run_->setting().trouble) {
    give_up(*run_->setting().trouble);
    worked = true;
  }
  if (survey_ && !(run_ && run_->active())) {
    send_inventory();
    worked = true;
  }
  return worked;
}

}  // namespace ringcheck::search
