"""Reads the tests and the known issues that comments declare. `reproductions/README.md` has their syntax."""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).parent.parent.parent
SCRIPT_DIRECTORY = REPOSITORY / "audit" / "reproductions"
# For each release, the environment variable with the path of its binary.
RELEASE_VARIABLES = {
    "release-0.1": "VATWORK_PREVIOUS_BINARY",
    "release-0.2": "VATWORK_0_2_BINARY",
    "release-0.3": "VATWORK_0_3_BINARY",
    "release-0.4": "VATWORK_0_4_BINARY",
}
REQUIREMENTS = ("root", *RELEASE_VARIABLES)
EXPECTATIONS = ("pass", "race", "fail", "manual")
ISSUE_SECTIONS = ("Lost data and wrong answers", "Security", "Hangs and crashes", "Other defects")

TEST_PATTERN = re.compile(r"^# test:(.*)$", re.MULTILINE)
RUST_TEST_PATTERN = re.compile(r"fn (expected_failure_of_\w+)")
ISSUE_PATTERN = re.compile(
    r"^ *(?:#|//) known issue: (.*)\n"
    + "".join(rf" *(?:#|//) {field}: (.*(?:\n *(?:#|//)   .*)*)\n" for field in ("trigger", "effect", "avoid")),
    re.MULTILINE,
)


@dataclass(frozen=True)
class Reproduction:
    expectation: str
    requirement: str | None
    script: str
    arguments: list[str]
    measures_latency: bool

    @property
    def name(self) -> str:
        return " ".join([self.script, *self.arguments])


@dataclass(frozen=True)
class KnownIssue:
    section: str
    trigger: str
    effect: str
    avoidance: str


def list_scripts() -> list[Path]:
    return sorted(SCRIPT_DIRECTORY.glob("*/*.py"))


def parse_reproductions(path: Path, text: str) -> Iterator[Reproduction]:
    measures_latency = "\n# measures latency\n" in text
    for line in TEST_PATTERN.findall(text):
        expectation, *arguments = line.split() or [""]
        has_requirement = bool(arguments) and arguments[0].startswith("requires=")
        requirement = arguments.pop(0).removeprefix("requires=") if has_requirement else None
        if expectation not in EXPECTATIONS or requirement not in (None, *REQUIREMENTS):
            sys.exit(f"{path}: unknown expectation or requirement in test={line.strip()!r}")
        yield Reproduction(expectation, requirement, f"{path.parent.name}/{path.stem}", arguments, measures_latency)


def list_reproductions() -> list[Reproduction]:
    return [entry for path in list_scripts() for entry in parse_reproductions(path, path.read_text())]


def pair_issues_with_tests(path: Path) -> Iterator[tuple[KnownIssue, str]]:
    """A script's issue follows its `fail` tests, and a Rust file's precedes its expected failure."""
    source = path.read_text()
    matches = list(ISSUE_PATTERN.finditer(source))
    gaps = ISSUE_PATTERN.split(source)[:: ISSUE_PATTERN.groups + 1]
    if path.suffix == ".py":
        *issue_tests, unlisted_tests = [
            [entry.name for entry in parse_reproductions(path, gap) if entry.expectation == "fail"] for gap in gaps
        ]
    else:
        unlisted_tests, *issue_tests = [RUST_TEST_PATTERN.findall(gap) for gap in gaps]
    if unlisted_tests:
        sys.exit(f"{path}: tests={unlisted_tests} are expected to fail, but have no known issue")
    for match, tests in zip(matches, issue_tests, strict=True):
        issue = KnownIssue(*(re.sub(r"\n *(?:#|//) +", " ", field) for field in match.groups()))
        if not tests or issue.section not in ISSUE_SECTIONS:
            sys.exit(f"{path}: the known issue with trigger={issue.trigger!r} needs an expected failure and a section")
        yield from ((issue, test) for test in tests)


def collect_known_issues() -> dict[KnownIssue, list[str]]:
    """Returns each issue's tests. Equal comments in several files are one issue."""
    issues: dict[KnownIssue, list[str]] = {}
    for path in list_scripts() + sorted(REPOSITORY.glob("crates/**/*.rs")):
        for issue, test in pair_issues_with_tests(path):
            issues.setdefault(issue, []).append(test)
    return issues
