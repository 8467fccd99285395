"""The manual as it is installed: its index leads to every page, and no link is dead."""

import re
import subprocess

import pytest
from harness import ROOT


@pytest.fixture(scope="module")
def manual(tmp_path_factory):
    folder = tmp_path_factory.mktemp("manual")
    subprocess.run(["cmake", f"-Dsource_dir={ROOT}", f"-DCMAKE_INSTALL_PREFIX={folder}",
                    "-Dmanual_dir=.", "-P", ROOT / "packaging/install_manual.cmake"],
                   check=True, stdout=subprocess.DEVNULL)
    return folder


def prose_of(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def links_in(page):
    return re.findall(r"\]\((?!\w+:)([^)]+)\)", re.sub(r"`[^`]*`", "", prose_of(page)))


def anchors_in(page):
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_dead(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return not target.exists() or bool(anchor) and anchor not in anchors_in(target)


def test_the_index_leads_to_every_page(manual):
    assert {page.name for page in (manual / "docs").iterdir()} == {
        page.name for page in (ROOT / "docs").iterdir()}


def test_no_link_is_dead(manual):
    links = [(page, link) for page in manual.rglob("*.md") for link in links_in(page)]
    assert links
    assert [f"{page.relative_to(manual)}: {link}" for page, link in links
            if is_dead(page, link)] == []
