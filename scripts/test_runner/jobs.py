"""Lists the linters, the test classes and the known issues' scripts of a compiled checkout as jobs."""

import os
import re
from dataclasses import dataclass, field, replace
from enum import StrEnum
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CLUSTER_MODULES = {"system-tests", "distribution", "examples", "benchmarks"}
SERVER_CLASS = "dev/keelson/testservices/ServiceProcess"
CLASS_REFERENCE = re.compile(rb"dev/keelson/[\w/$]+")


class Tier(StrEnum):
    LINT = "lint"
    UNIT = "unit"
    SERVICE = "service"
    CLUSTER = "cluster"
    KNOWN_ISSUES = "known-issues"


# The cores that the queue reserves for a job. Fault tests have timeouts, so they get more than they use on average.
CORE_COUNTS = {Tier.LINT: 1.5, Tier.UNIT: 1.5, Tier.SERVICE: 1.5, Tier.CLUSTER: 3.0, Tier.KNOWN_ISSUES: 2.5}


@dataclass(frozen=True)
class Job:
    name: str
    tier: Tier
    command: tuple[str, ...]
    working_directory: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)

    def select_method(self, method_name: str) -> "Job":
        """Returns a job that runs only the methods of this test class that are named method_name."""
        pattern = f".*#{re.escape(method_name)}"
        return replace(self, name=f"{self.name}#{method_name}", command=(*self.command, "--include-methodname", pattern))


def list_jobs(java_options: list[str]) -> list[Job]:
    modules = sorted(path.parents[1] for path in ROOT.glob("*/target/test-classpath.txt"))
    return [*list_lint_jobs(modules), *(job for module in modules for job in list_test_jobs(module, java_options)), *list_known_issue_jobs()]


def list_lint_jobs(modules: list[Path]) -> list[Job]:
    source_roots = [(module.name, kind) for module in modules for kind in ("main", "test") if (module / "src" / kind / "java").is_dir()]
    return [
        *(Job(f"lint/{module_name}-{kind}", Tier.LINT, ("scripts/check-java", module_name, kind)) for module_name, kind in source_roots),
        Job("lint/format", Tier.LINT, ("./mvnw", "--batch-mode", "--no-transfer-progress", "--quiet", "--fail-at-end", "--threads", "4", "validate")),
        Job("lint/scripts", Tier.LINT, ("scripts/check-scripts",)),
    ]


def list_known_issue_jobs() -> list[Job]:
    directory = ROOT / "system-tests/known-issues"
    launcher = {"KEELSON": str(ROOT / "distribution/target/image/keelson/keelson/bin/keelson")}
    issue_ids = [line.split("\t")[0] for line in (directory / "index.tsv").read_text().splitlines()[1:]]
    return [Job(f"known-issues/{issue_id}", Tier.KNOWN_ISSUES, (str(directory / "run"), issue_id), environment=launcher) for issue_id in issue_ids]


def list_test_jobs(module: Path, java_options: list[str]) -> list[Job]:
    target = module / "target"
    source_root = module / "src/test/java"
    class_path = f"{target / 'test-classes'}:{target / 'classes'}:{(target / 'test-classpath.txt').read_text()}"
    jobs = []
    for source in sorted(source_root.rglob("*Test.java")):
        class_name = str(source.relative_to(source_root).with_suffix(""))
        if re.search(rf"\babstract class {source.stem}\b", source.read_text()):
            continue
        command = (
            f"{os.environ['JAVA_HOME']}/bin/java",
            f"@{ROOT / '.mvn/test-jvm.options'}",
            f"-Dlogback.configurationFile={ROOT / '.mvn/logback-test.xml'}",
            f"-Djqwik.database={target / f'jqwik-database-{source.stem}'}",
            "-Djqwik.reporting.onlyFailures=true",
            *java_options,
            *("-cp", class_path, "org.junit.platform.console.ConsoleLauncher", "execute"),
            *("--disable-banner", "--disable-ansi-colors", "--fail-if-no-tests", "--details=tree"),
            *("--select-class", class_name.replace("/", ".")),
        )
        jobs.append(Job(f"{module.name}/{source.stem}", find_tier(module, class_name), command, module))
    return jobs


def find_tier(module: Path, class_name: str) -> Tier:
    """A test is in the service tier if it refers to a server's process, directly or through its fixtures."""
    if module.name in CLUSTER_MODULES:
        return Tier.CLUSTER
    reached_classes = {class_name}
    unvisited_classes = [class_name]
    while unvisited_classes:
        references = read_references(module, unvisited_classes.pop()) - reached_classes
        reached_classes |= references
        unvisited_classes += references
    return Tier.SERVICE if SERVER_CLASS in reached_classes else Tier.UNIT


@cache
def read_references(module: Path, class_name: str) -> frozenset[str]:
    """Returns the classes that a test or fixture class names, and none for a class of the product."""
    for directory in (module / "target/test-classes", ROOT / "test-services/target/classes"):
        class_file = directory / f"{class_name}.class"
        if class_file.is_file():
            return frozenset(name.decode() for name in CLASS_REFERENCE.findall(class_file.read_bytes()))
    return frozenset()
