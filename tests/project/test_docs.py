"""Holds the manual to the repository: its links, its pages, its litmus excerpts and the releases it names."""
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", ROOT / "bench/README.md", *ROOT.glob("docs/**/*.md"),
         *ROOT.glob("tests/*/README.md")]


def prose_of(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links_of(page):
    text = re.sub(r"`[^`\n]*`", "code", prose_of(page))
    for path, anchor in re.findall(r"\]\(([^)#:\s]*)#?([^):\s]*)\)", text):
        yield (page.parent / path).resolve() if path else page, anchor


def test_every_link_leads_somewhere():
    broken = [f"{page.name} -> {target.name}#{anchor}" for page in PAGES for target, anchor in links_of(page)
              if not target.exists() or (anchor and anchor not in anchors_of(target))]
    assert broken == []


def test_the_readme_lists_every_page():
    assert set(ROOT.glob("docs/**/*.md")) <= {target for target, _ in links_of(ROOT / "README.md")}


def test_the_readme_is_short():
    assert len((ROOT / "README.md").read_text().split()) <= 900


def test_the_manual_is_short():
    """The bars of tables and the like are no words."""
    texts = [page.read_text() for page in [ROOT / "README.md", *ROOT.glob("docs/**/*.md")]]
    assert sum(bool(re.search(r"\w", word)) for text in texts for word in text.split()) <= 40_000


def is_excerpt(lines, text):
    """Whether each line stands in the text, in order. Line breaks and indentation may differ."""
    rest = " ".join(text.split())
    for line in lines:
        _, found, rest = rest.partition(" ".join(line.split()))
        if not found:
            return False
    return True


def test_each_litmus_excerpt_is_true_to_the_file_that_is_linked_above_it():
    manual = {page: page.read_text() for page in ROOT.glob("docs/**/*.md")}
    quotation = re.compile(r"\]\((\S+\.ring)\)\)?:\n\n```litmus\n(.*?)```", re.DOTALL)
    quoted = [(page.parent / path, excerpt.splitlines()) for page, text in manual.items()
              for path, excerpt in quotation.findall(text)]
    assert 0 < len(quoted) == sum(text.count("```litmus") for text in manual.values())
    assert [file.name for file, lines in quoted if not is_excerpt(lines, file.read_text())] == []
    assert [file.name for file, lines in quoted if not lines[0].startswith("// expect")] == []


def lines_outside_notes_on_upgrades(page):
    """Such a note speaks of upgrades or older formats, or names the release that figures are of."""
    heading = ""
    for line in re.sub(r"\]\([^)]*\)", "]", page.read_text()).splitlines():
        heading = line if line.startswith("##") else heading
        if not re.search(r"upgrad|older formats|figures are of", f"{heading} {line}", re.IGNORECASE):
            yield line


def test_no_older_release_is_named_outside_the_notes_on_upgrades_and_formats():
    current = re.search(r"project\(ringcheck VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[1]
    changelog = (ROOT / "CHANGELOG.md").read_text()
    older = set(re.findall(r"^## (\d+\.\d+\.\d+)", changelog, re.MULTILINE)) - {current}
    assert older
    named = [f"{page.name}: {line}" for page in [ROOT / "README.md", *ROOT.glob("docs/**/*.md")]
             for line in lines_outside_notes_on_upgrades(page)
             if older & set(re.findall(r"\d+(?:\.\d+)+", line))]
    assert named == []
