// Checks the body of one thread and lowers it to instructions, in the files lower_*.cc.
//
// Lowering an expression emits its steps, left to right, and gives a pure expression for the rest. That rest
// is evaluated later, so an operand that has steps to its right goes through Emitter::keep(): its range
// violation then comes before those steps, and they cannot change its value.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "language/lowering/emitter.h"

namespace ringcheck::language {

// Fills the builder's program, with loose code as emitter.h describes it. Throws SourceError.
void lower_declarations(ProgramBuilder& builder, const std::vector<Declaration>& declarations);

// Removes the fences of `atomic` blocks, unless the CPU needs them. That is known only once all is lowered.
void drop_needless_lock_fences(Program& program);

class Lowering {
 public:
  // Both throw SourceError.
  static void lower_thread(ProgramBuilder& builder, const Declaration& declaration, const Scope& scope,
                           Thread& thread);
  static ExprId lower_property(ProgramBuilder& builder, const Node& node, const Scope& scope);

 private:
  struct Loop {
    Pc again;
    Pc exit;
    size_t locks = 0;  // How many are held around it.
  };
  // The thread's own body, or a routine that is being inlined.
  struct Frame {
    const Routine* routine = nullptr;
    Pc exit = kNone;
    Symbol result;  // A temporary, if the routine gives a value.
    std::vector<Loop> loops;
    size_t locks = 0;  // How many its caller holds.
  };
  // A variable or word, or an element of one.
  struct Place {
    const Symbol* symbol = nullptr;
    ExprId index = kNone;
  };
  using Fields = std::map<const Field*, ExprId>;
  // Makes a scope the current one while it lives.
  class Entered {
   public:
    Entered(Lowering& lowering, Scope& scope) : slot_(lowering.scope_), outer_(slot_) { slot_ = &scope; }
    ~Entered() { slot_ = outer_; }
    Entered(const Entered&) = delete;
    Entered& operator=(const Entered&) = delete;

   private:
    Scope*& slot_;
    Scope* outer_;
  };

  Lowering(ProgramBuilder& builder, Thread& thread, Scope& scope)
      : builder_(builder), thread_(thread), out_(builder, thread), scope_(&scope) {}

  // Gives what `lower` does while `name` is a constant.
  auto with_constant(const Name& name, int64_t value, const auto& lower) {
    Scope inner(scope_);
    inner.declare(name, {.value = value});
    const Entered entered(*this, inner);
    return lower();
  }
  Unrolled unrolled(const Node& repetition) {
    return builder_.unrolled(repetition.children[1], repetition.children[2], *scope_);
  }

  // Statements.
  void block(const Block& body);
  void statements(const Block& body);
  void statement(const Statement& statement);
  void give_up(const Statement& statement);
  void mark_progress(std::string goal, const Statement& statement);
  std::string goal_named_by(const Node& call);
  std::string name_of_goal(const Node& goal);
  void note_given(const Symbol& symbol, Variable::Given given);
  void declare_variable(const Binding& binding, Location where);
  void assignment(const Statement& statement);
  void check_settable(const Symbol& symbol, const Name& name);
  void store(const Place& place, ExprId value, const Name& name, Location where);
  void conditional(const Statement& statement);
  void loop(const Statement& statement);
  void counted_loop(const Statement& statement);
  void rounds(const Block& body, uint32_t number, Pc exit, Location where);
  void leave_round(const Statement& statement);
  void return_from(const Statement& statement);

  // Atomic blocks.
  void atomic(const Statement& statement);
  void take_lock(uint32_t lock, Location where);
  void unlock(uint32_t lock, Location where);
  void leave_for(Pc target, size_t locks_there, Location where);

  // Guards, and the routines that they call.
  void await(const Statement& statement);
  void choose(const Statement& statement);
  void guard(const Node& condition, Pc retry_at, Location where);
  void check_in_guard(const Statement& statement);
  void check_only_waited_for(const Node& call) const;
  ExprId quiet(const Node& call);
  void unrolled_loop(const Statement& statement);

  // Variables. Where values are apart, a record's fields are the variables from Symbol::id on.
  bool is_apart() const { return builder_.keeps_values_apart && !is_property(); }
  bool is_split(const Symbol& symbol) const {
    return is_apart() && symbol.kind == Symbol::kVariable && symbol.record != nullptr;
  }
  void add_variable(Symbol& symbol, const std::string& name);  // Sets its id. A temporary has no name.
  ExprId read_variable(const Place& place, Location where);
  ExprId read_element(uint32_t variable, ExprId index, Location where);
  void set_variable(const Place& place, ExprId value, std::string subject, Location where);
  void set_element(uint32_t variable, ExprId index, ExprId value, Location where);

  // Records.
  const Field* field_of(const Node& node);  // Null unless the node is a reference to one.
  ExprId field_value(ExprId record, const Field& field, Location where);
  ExprId fitted_field(ExprId value, const Field& field, Location where);
  ExprId field_share(ExprId fitted, const Field& field, Location where);  // Its part of the record's value.
  // `record` is 0, or what this has given for other fields.
  ExprId with_field(ExprId record, ExprId fitted, const Field& field, Location where);
  ExprId make_record(const Record& record, const Node& call);
  // A `?:` between records, where values are apart. In an arm, nothing is evaluated unless it `runs`.
  const Record* record_in(const Node& node);  // Null unless a field of its value can be apart.
  struct Picked {
    ExprId whole = kNone;
    Fields fields;
  };
  Picked pick_record(const Record& record, const Node& node, ExprId runs);
  Fields fields_of_result(const Record& record, const Node& call, ExprId runs);
  Fields fields_of_arm(const Record& record, const Node& arm, ExprId runs);
  void assign_field(const Field& field, const Statement& statement);
  // These two take a node that has been lowered. The second refuses a record where another one belongs.
  uint32_t notation_of(const Node& node);
  void check_record(const Type& target, const Node& source);

  // Expressions.
  ExprId value(const Node& node);
  ExprId right_side(const Node& node);  // May also be `any` or a routine's call.
  ExprId operation(const Node& node);
  ExprId quantified(const Node& node, Unrolled values);
  ExprId select(const Node& node);
  // `give` lowers an arm, and `decide` the branches that lead to either.
  using Decide = std::function<void(Pc if_true, Pc if_false, uint32_t selection)>;
  ExprId selection(const Decide& decide, const std::function<ExprId(bool)>& give, Location where);
  void branch(ExprId condition, Pc if_true, Pc if_false, uint32_t selection, Location where);
  ExprId either(ExprId condition, const std::function<ExprId(bool)>& give, Location where);
  ExprId only_if(ExprId condition, const std::function<ExprId()>& give, Location where);  // Otherwise 0.
  bool needs_branches(const Node& node);
  // `selection` is the temporary that the branches decide, if that is all they do.
  void branch_on(const Node& node, Pc if_true, Pc if_false, uint32_t selection = kNone);
  ExprId reference(const Node& node);
  ExprId read(const Place& place, Location where);
  const Symbol& resolve(const Node& node);
  ExprId index_into(const Symbol& symbol, const Node& node);
  Place own_place(const Node& node);
  bool is_constant(const Node& node);
  bool takes_step(const Node& node, bool is_repeated = false);
  bool sets_variable(const Node& node);
  bool arguments_set_variable(const Node& call);
  bool is_property() const { return thread_.host == kNone; }

  // Calls.
  void call_statement(const Node& call);
  ExprId call_value(const Node& call);
  ExprId inline_routine(const Symbol& symbol, const Node& call, bool needs_result);
  Symbol named_argument(Symbol::Kind kind, const Node& argument);
  ExprId any(const Node& call);
  ExprId poll(const Node& call);
  bool names_completion_queue(const Node& node) const;
  Pick completions(const Node& node, bool may_change);  // An end, or a completion queue.
  ExprId step_on_end(Code code, const Node& call);
  ExprId cpu_atomic(const Node& call);
  ExprId step_on_signal(Code code, const Node& call);
  ExprId step_on_timer(Code code, const Node& call);
  ExprId step_on_events(Code code, const Node& call);
  // lower_crashes.cc
  ExprId crashed(const Node& call);
  ExprId suspects(const Node& call);
  void persist(const Node& call);
  void flush_range(const Node& call, uint32_t peer, Post& post, bool may_change);
  void assertion(const Node& call);
  void assumption(const Node& call);
  void deliver(const Node& call);
  Pick stream(const Node& node, bool may_change);
  Pick end(const Node& node, bool may_change);
  const Symbol* routine_of(const Node& call) const { return scope_->find(call.name.text, Symbol::kRoutine); }

  // Verbs. post() gives false if the call is not one.
  bool post(const Node& call);
  uint32_t span_words(const Node& call, Verb verb);
  void post_each_length(const Instruction& at, const Node& length, ExprId words);
  ExprId span_start(ExprId index, uint32_t array, uint32_t words, Location where);
  WordRef span(const Node& node, uint32_t host, uint32_t words, bool may_change);
  std::vector<ExprId> inline_values(const Node& node, const Type& target, bool may_change);
  // Gives the value of `words`, if only a run can tell it.
  ExprId options(const Node& call, size_t first, uint32_t peer, Post& post, bool may_change);
  ExprId default_signaled(const Pick& pick, size_t first, size_t count, Location where);

  ProgramBuilder& builder_;
  Thread& thread_;
  Emitter out_;
  Scope* scope_;
  std::vector<Frame> frames_;
  // Where values are apart: the expressions that are made of a record's fields, and those fields.
  std::map<ExprId, Fields> fields_of_;
  int64_t depth_ = 0;
  std::vector<uint32_t> held_;  // The locks of the atomic blocks around, from the outermost.
  const Node* latest_guard_ = nullptr;
  // How many variables and frames there were when the latest guard began.
  size_t variables_before_guard_ = 0;
  size_t frames_before_guard_ = 0;
};

}  // namespace ringcheck::language
