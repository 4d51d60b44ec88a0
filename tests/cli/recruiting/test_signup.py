"""`loom signup`: its store, its commands, and its page in a process of its own."""

import contextlib
import io
import os
import re
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import urllib3
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from loom_mesh.api.http_server import MAX_REQUEST_BYTES, Request
from loom_mesh.cli.recruiting import signup_store
from loom_mesh.cli.recruiting.signup_routes import identify_client, route_request
from loom_mesh.cli.recruiting.signup_store import RateLimitError, RateLimits, SignupStore, compute_pool_capacity
from tests.api.conftest import find_program  # noqa: F401
from tests.api.test_dashboard import MARKUP_NAME, browser  # noqa: F401
from tests.cli.recruiting.test_labels import chain, read_rows  # noqa: F401
from tests.cli.test_node_commands import TIMEOUT_SECONDS, founder, start_node, wait_for_log  # noqa: F401

NO_LIMITS = RateLimits(10**6, 10**6)
FORM = {"name": "Ann", "contact": "ann@example.org"}


def add_lines(run_loom, count, options=""):
    Path("lines.txt").write_text(run_loom(f"invite --count {count} {options}").stdout, newline="\r\n")
    return run_loom("signup add lines.txt")


@pytest.fixture
def lines(chain, run_loom):  # noqa: F811
    assert add_lines(run_loom, 10).exit_status == 0
    return Path("lines.txt").read_text().split()


@pytest.fixture
def clock():
    return [1e9]


@pytest.fixture
def store(lines, clock):
    return SignupStore(Path("signup"), lambda: clock[0])


@pytest.fixture
def start_server():
    with contextlib.ExitStack() as cleanup:

        def start(options=""):
            command = [sys.executable, "-m", "loom_mesh", "signup", "--listen", "127.0.0.1:0", *options.split()]
            with open("signup.log", "w") as log:
                process = cleanup.enter_context(subprocess.Popen(command, stderr=log))
            cleanup.callback(process.kill)
            wait_for_log(process, "signup", r"http://\S+\n")
            return process, re.search(r"http://\S+", Path("signup.log").read_text())[0]

        yield start


def send_request(url, method="GET", fields=None, **options):
    options |= {"fields": fields, "encode_multipart": False} if fields else {}
    with urllib3.PoolManager(retries=False, timeout=TIMEOUT_SECONDS) as pool:
        return pool.request(method, url, **options)


def submit_form(url, fields=FORM):
    """Return the query of the request's page."""
    response = send_request(url, "POST", fields)
    assert response.status == 303, response.data
    return response.headers["Location"].removeprefix("./")


def create_approved_requests(store, count):
    tokens = [store.create_request(f"person {index}", "", "client", NO_LIMITS) for index in range(count)]
    store.set_status([store.find_request(token)[0].number for token in tokens], "approved", None)
    return tokens


def test_pool_holds_one_percent_of_the_planned_registry_or_ten_lines(lines, run_loom):
    assert [compute_pool_capacity(count) for count in (1, 1099, 1100, 4000)] == [10, 10, 11, 40]
    assert "skipped 10" in run_loom("signup add lines.txt").stderr
    assert "capacity=10" in add_lines(run_loom, 1).stderr
    assert "Erased 10" in run_loom("signup discard").stderr
    assert add_lines(run_loom, 11).exit_status == 2
    assert "0 lines available; 10 more" in run_loom("signup list").stderr


def test_concurrent_collections_never_share_a_line(store, lines):
    tokens = create_approved_requests(store, 16)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(store.collect_line, sorted(tokens * 3)))
    results = [store.find_request(token) for token in tokens]
    assert sorted(line for _, line in results if line) == sorted(lines)
    assert [request.status for request, line in results if not line] == ["approved"] * 6


def test_collected_line_counts_until_it_is_erased_and_is_never_added_again(store, lines, clock, run_loom):
    (token,) = create_approved_requests(store, 1)
    store.collect_line(token)
    store.record_display(1)
    clock[0] += signup_store.LINE_RETENTION_SECONDS - 1
    assert (store.find_request(token)[1], store.read_pool().stored_count) == (lines[0], 10)
    clock[0] += 1
    store.collect_line(token)
    assert (store.find_request(token)[1], store.read_pool().stored_count) == (None, 9)
    data = b"".join(path.read_bytes() for path in Path("signup").iterdir())
    assert [line[20:60].encode() in data for line in lines[:2]] == [False, True] and token.encode() not in data
    assert "Added 0 lines" in run_loom("signup add lines.txt").stderr
    assert "has collected" in run_loom("signup approve 1").stderr
    assert os.name == "nt" or Path("signup/signup.sqlite").stat().st_mode & 0o077 == 0


def test_rate_limits_end_with_their_window(store, clock, monkeypatch):
    def create_request(client):
        return store.create_request("Ann", "", client, RateLimits(2, 3))

    create_request("a"), create_request("a")
    with pytest.raises(RateLimitError, match="your address"):
        create_request("a")
    create_request("b")
    with pytest.raises(RateLimitError, match="this page"):
        create_request("c")
    clock[0] += signup_store.RATE_WINDOW_SECONDS + 1
    create_request("a")
    monkeypatch.setattr(signup_store, "MAX_PENDING_COUNT", 4)
    with pytest.raises(RateLimitError, match="waiting for the operator"):
        create_request("c")


@pytest.mark.parametrize(
    ("host", "forwarded", "expected"),
    [
        ("192.0.2.1", b"192.0.2.9", "192.0.2.1"),
        ("127.0.0.1", b"192.0.2.8, 192.0.2.9", "192.0.2.9"),
        ("::ffff:127.0.0.1", b"2001:db8:0:1ff::5", "2001:db8:0:100::/56"),
        ("127.0.0.1", b"198.51.100.1:50000", "198.51.100.1"),
        ("127.0.0.1", b"192.0.2.8, [2001:db8::1]:50000", "2001:db8::/56"),
        ("127.0.0.1", b"[2001:db8::1]", "2001:db8::/56"),
        ("127.0.0.1", b"\xff", "127.0.0.1"),
    ],
)
def test_only_a_local_proxy_names_the_client(host, forwarded, expected):
    assert identify_client(Request("POST", "/", [(b"x-forwarded-for", forwarded)], b"", host)) == expected


def test_decisions_change_all_requests_or_none(store, run_loom):
    for name in ("Ann", "Ben", "Cyd"):
        store.create_request(name, "", "client", NO_LIMITS)
    assert "no request 4" in run_loom("signup approve 1 4").stderr
    assert len(read_rows(run_loom("signup list"))) == 3
    assert run_loom("signup approve 2 --label Benjamin").exit_status == 0
    assert run_loom("signup reject --all-pending").exit_status == 0
    rows = [(row["label"], row["status"]) for row in read_rows(run_loom("signup list --all"))]
    assert rows == [("Ann", "rejected"), ("Benjamin", "approved"), ("Cyd", "rejected")]


def test_invalid_input_names_its_cause(lines, run_loom, monkeypatch):
    for data, expected in ((b"", "0 runs"), (f"{lines[0]}\n{lines[1][:-9]}".encode(), "line 2"), (b"\xff", "UTF-8")):
        monkeypatch.setattr(sys, "stdin", io.TextIOWrapper(io.BytesIO(data)))
        assert expected in run_loom("signup add").stderr
    for command in ("signup --signup-directory other list", "signup list --signup-directory other"):
        assert "does not exist" in run_loom(command).stderr
    Path("signup/signup.sqlite").write_bytes(b"x" * 4096)
    assert "signup.sqlite: file is not a database" in run_loom("signup list").stderr


def test_only_an_approved_request_gets_a_line_and_a_kill_loses_nothing(lines, run_loom, start_server):
    process, url = start_server("--client-rate 3")
    assert "keep that key off" in Path("signup.log").read_text()
    queries = [submit_form(url) for _ in range(3)]
    assert run_loom("signup approve 1 2").exit_status == run_loom("signup reject 2").exit_status == 0

    def download_lines(method):
        for query in queries:
            send_request(f"{url}/{query}", method)
        responses = [send_request(f"{url}/invitation.txt{query}") for query in queries]
        return [response.data.decode().strip() if response.status == 200 else None for response in responses]

    assert download_lines("GET") == [None] * 3
    assert download_lines("POST") == [lines[0], None, None]
    process.kill()
    process, url = start_server("--client-rate 3")
    assert download_lines("GET") == [lines[0], None, None]
    assert send_request(url, "POST", FORM).status == 429
    assert run_loom("signup approve 3").exit_status == 0
    assert download_lines("POST") == [lines[0], None, lines[1]]


def test_invalid_request_stores_nothing_and_keeps_the_form_as_text(lines, run_loom, start_server):
    _, url = start_server()
    response = send_request(url, "POST", {"name": f'">{MARKUP_NAME}', "message": "</textarea>"})
    page = response.data.decode()
    assert response.status == 400 and "the contact has 0 characters" in page
    assert 'value="&quot;&gt;&lt;img src' in page and page.count("</textarea>") == 1
    assert send_request(url, "POST", FORM | {"name": "a" * 81}).status == 400
    assert send_request(url, "POST", body=b"name=\xff%ff&&=").status == 400
    assert send_request(url, "POST", body=b"a" * (MAX_REQUEST_BYTES + 1)).status == 413
    assert send_request(url, "PUT").headers["Allow"] == "GET, HEAD, POST"
    for target in ("/?token=", "/?token=%ff", "/invitation.txt", "/signup.sqlite"):
        assert send_request(url + target).status == 404
    assert read_rows(run_loom("signup list --all")) == []


@pytest.mark.slow
def test_stranger_signs_up_in_a_browser_joins_and_earns_credit(run_loom, founder, start_node, start_server, browser):  # noqa: F811
    def wait_for_status(expected):
        def has_status(_):
            return browser.execute_script("return document.getElementById('status')?.textContent") == expected

        WebDriverWait(browser, TIMEOUT_SECONDS, 0.1).until(has_status)

    assert add_lines(run_loom, 3, "--source ada").exit_status == 0
    os.rename("admission.key", "offline.key")
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": os.getcwd()})
    browser.get(start_server()[1])
    for name, value in {"name": f"=Zoë {MARKUP_NAME}", "contact": "zoe@example.org", "message": "a\nb"}.items():
        browser.find_element(By.NAME, name).send_keys(value)
    browser.find_element(By.TAG_NAME, "button").click()
    wait_for_status("Request 1: pending")

    label = f"'=Zoë {MARKUP_NAME} <zoe@example.org>"
    assert [(row["label"], row["message"]) for row in read_rows(run_loom("signup list"))] == [(label, "a b")]
    assert run_loom("signup approve 1").exit_status == 0
    browser.refresh()
    browser.find_element(By.TAG_NAME, "button").click()
    wait_for_status("Request 1: collected")
    browser.find_element(By.ID, "download").click()
    WebDriverWait(browser, TIMEOUT_SECONDS, 0.1).until(lambda _: Path("invitation.txt").exists())
    assert browser.get_log("browser") == []

    volunteer = start_node("bob", "--invitation invitation.txt --name ada")  # The founder's name.
    wait_for_log(volunteer, "bob", "2 nodes; credited updates: [1-9]")
    assert run_loom("signup export invitations.json").exit_status == 0
    rows = read_rows(run_loom("credits bob --labels"))
    assert [(row["name"], row["label"], int(row["credit"]) > 0) for row in rows] == [
        ("ada", "", True),
        ("ada", label, True),
    ]
    statuses = [(row["status"], row["label"], row["key_hash"]) for row in read_rows(run_loom("invitations bob"))]
    assert statuses == [("used", label, rows[1]["key_hash"]), ("unused", "", ""), ("unused", "", "")]


def route_target(store, method, target):
    return route_request(store, NO_LIMITS, Request(method, target, [], b"", "127.0.0.1"))


def test_retention_starts_at_the_first_display(store, lines, clock):
    shown_token, unseen_token = create_approved_requests(store, 2)
    for token in (shown_token, unseen_token):
        route_target(store, "POST", f"/?token={token}")
    clock[0] += 86_400
    for _ in range(2):
        assert route_target(store, "GET", f"/invitation.txt?token={shown_token}").body == f"{lines[0]}\n".encode()
        clock[0] += signup_store.LINE_RETENTION_SECONDS / 2
    assert [store.find_request(token)[1] for token in (shown_token, unseen_token)] == [None, lines[1]]
    clock[0] += signup_store.MAX_DISPLAY_DELAY_SECONDS
    assert store.find_request(unseen_token)[1] is None


def test_failing_writes_prevent_no_read_and_show_no_due_line(store, clock, monkeypatch):
    def connect_on_full_disk(*arguments, **options):
        database = connect(*arguments, **options)
        database.create_function("fail_write", 0, lambda: 1 / 0)
        database.execute("CREATE TEMP TRIGGER full_disk BEFORE UPDATE ON invitations BEGIN SELECT fail_write(); END")
        return database

    (token,), connect = create_approved_requests(store, 1), sqlite3.connect
    for method in ("POST", "GET"):
        route_target(store, method, f"/?token={token}")
    clock[0] += signup_store.LINE_RETENTION_SECONDS
    monkeypatch.setattr(sqlite3, "connect", connect_on_full_disk)
    targets = "/", f"/?token={token}", f"/invitation.txt?token={token}"
    assert [route_target(store, "GET", target).status for target in targets] == [200, 200, 404]
    assert len(store.list_collected_records()) == 1
    with pytest.raises(OSError, match=r"signup\.sqlite"):
        store.erase_due_lines()


def test_pool_holds_the_lines_of_one_run(run_loom, chain):  # noqa: F811
    assert add_lines(run_loom, 2).exit_status == 0
    assert run_loom("keygen --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    assert run_loom("init run.toml ada/member.json --output-directory other").exit_status == 0
    assert "loom signup discard" in add_lines(run_loom, 2, "--run-directory other").stderr
    assert SignupStore(Path("signup")).read_pool().run_id == chain.run_id
    assert run_loom("signup discard").exit_status == run_loom("signup add lines.txt").exit_status == 0


def test_repeated_submissions_of_a_browser_are_one_request(lines, run_loom, start_server, browser):  # noqa: F811
    def submit_in_browser():
        for name, value in FORM.items():
            browser.find_element(By.NAME, name).clear()
            browser.find_element(By.NAME, name).send_keys(value)
        browser.find_element(By.TAG_NAME, "button").click()
        WebDriverWait(browser, TIMEOUT_SECONDS, 0.1).until(lambda _: "token" in browser.current_url)
        return browser.current_url

    browser.get(url := start_server()[1])
    request_url = submit_in_browser()
    browser.back()
    assert submit_in_browser() == request_url and len(read_rows(run_loom("signup list"))) == 1
    assert submit_form(url) not in request_url  # Somebody else who enters the same name.
