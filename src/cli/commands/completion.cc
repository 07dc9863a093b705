// `ringcheck completion`: a script for the shell, made from the commands' own parsers so that it cannot fall
// behind them.
#include <fmt/format.h>

#include "cli/command.h"
#include "cli/terminal.h"

namespace ringcheck::cli {
namespace {

std::vector<const CLI::App*> subcommands_of(const CLI::App& app) {
  return app.get_subcommands([](const CLI::App*) { return true; });
}

// What can follow a command: its options and its own subcommands, with their options.
std::vector<std::string> completions_of(const CLI::App& app, bool descend) {
  std::vector<std::string> words;
  for (const CLI::Option* option : app.get_options()) {
    for (const std::string& name : option->get_lnames()) words.push_back("--" + name);
  }
  for (const CLI::App* subcommand : subcommands_of(app)) {
    words.push_back(subcommand->get_name());
    if (descend) std::ranges::copy(completions_of(*subcommand, true), std::back_inserter(words));
  }
  return words;
}

std::string bash_completion(const CLI::App& program) {
  std::string cases;
  for (const CLI::App* command : subcommands_of(program)) {
    cases += fmt::format("    {}) words='{}' ;;\n", command->get_name(),
                         fmt::join(completions_of(*command, true), " "));
  }
  return fmt::format(R"(_ringcheck() {{
  local word=${{COMP_WORDS[COMP_CWORD]}} words=
  case ${{COMP_WORDS[1]}} in
{}  esac
  if [[ $COMP_CWORD -eq 1 ]]; then words='{}'; fi
  COMPREPLY=($(compgen -W "$words" -- "$word"))
  if [[ $COMP_CWORD -gt 1 && -z $word ]]; then COMPREPLY=(); fi
}}
complete -o default -F _ringcheck ringcheck
)",
                     cases, fmt::join(completions_of(program, false), " "));
}

std::string fish_completion(const CLI::App& program) {
  const auto quoted = [](std::string text) {
    std::erase_if(text, [](char c) { return c == '\'' || c == '\\'; });
    return "'" + text + "'";
  };
  std::string script;
  for (const CLI::App* command : subcommands_of(program)) {
    script += fmt::format("complete -c ringcheck -f -n __fish_use_subcommand -a {} -d {}\n",
                          command->get_name(), quoted(command->get_description()));
    for (const CLI::Option* option : command->get_options()) {
      for (const std::string& name : option->get_lnames()) {
        script += fmt::format("complete -c ringcheck -n '__fish_seen_subcommand_from {}' -l {} -d {}\n",
                              command->get_name(), name, quoted(option->get_description()));
      }
    }
  }
  return script;
}

Action define_completion(CLI::App& app) {
  auto shell = std::make_shared<std::string>("bash");
  app.add_option("SHELL", *shell, "The default is bash")->check(CLI::IsMember({"bash", "zsh", "fish"}));
  return [shell, &app] {
    const CLI::App& program = *app.get_parent();
    if (*shell == "zsh") print_output("autoload -Uz compinit bashcompinit && compinit && bashcompinit\n");
    print_output(*shell == "fish" ? fish_completion(program) : bash_completion(program));
    return ExitStatus::kOk;
  };
}

const Command kCompletion("completion", Section::kLocal, "Print a completion script for the shell",
                          define_completion);

}  // namespace
}  // namespace ringcheck::cli
