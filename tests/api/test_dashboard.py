"""Drives the dashboard in headless Chromium, where it and ChromeDriver are installed."""

import os
import threading
from types import SimpleNamespace
from typing import get_args
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from loom_mesh.api import views
from loom_mesh.api.client import MeshClient
from loom_mesh.api.history import History
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.restoration import RestorationPendingError
from loom_mesh.chain.accounts import expire_account
from loom_mesh.chain.records import ExpiredAccount, ExpiredBan, list_part_digests
from loom_mesh.chain.state import Ban, Offence
from loom_mesh.errors import ChainError
from loom_mesh.network.interface import NetworkStatus
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

MARKUP_NAME = "<img src=x onerror=alert(1)>"


@pytest.fixture
def browser(find_program, reserve_port):
    chromium, chromedriver = find_program("chromium"), find_program("chromedriver")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    for flag in ("headless", "disable-gpu", "disable-background-networking", "disable-component-update"):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if hasattr(os, "geteuid") and os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options=options, service=webdriver.ChromeService(chromedriver, reserve_port())) as driver:
        yield driver


def wait_for_text(browser, element_id, text):
    WebDriverWait(browser, 120, 0.1).until(lambda _: text in browser.find_element(By.ID, element_id).text, text)


def replace_state(chain, **fields):
    chain.tips[-1] = chain.tip._replace(state=replace(chain.tip.state, **fields))


@pytest.mark.slow
def test_dashboard_follows_the_chain_and_shows_names_as_text(create_stored_chain, start_api, browser):
    chain = create_stored_chain(names=(MARKUP_NAME, "bob", "cyd", "dee")).append_epochs(3)
    browser.get(start_api(chain))
    wait_for_text(browser, "chain", chain.tip.state.block_hash.hex()[:12])

    chain.append_epoch()
    replace_state(chain, banned={0: Ban("false_result", 3)})
    chain.status_fields = {
        "stall_reason": "no quorum",
        "network": NetworkStatus(warnings=("the key is in use twice",)),
        "audit_alarm_epochs": [2],
        "credit_refusals": {1: "too late", 2: "offline", 3: "offline"},
    }
    loss = chain.learner.compute_validation_loss(chain.learner.get_weights(chain.tip.checkpoint))
    wait_for_text(browser, "loss-note", f"{loss:.3f} at epoch 4")
    wait_for_text(browser, "bans", f"{MARKUP_NAME} {chain.keys[0].public_key.hex()[:8]} signed a false result, epoch 3")
    wait_for_text(
        browser, "alerts", "epoch 2 failed replay.\nWarning: the key is in use twice.\nStalled for 0 s: no quorum"
    )
    WebDriverWait(browser, 120, 0.1).until(lambda _: len(browser.find_elements(By.CSS_SELECTOR, "circle")) == 5)
    assert browser.find_element(By.ID, "refusals").text == "2\N{EN DASH}3 offline\n1 too late"
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert browser.get_log("browser") == []

    chain.status_fields = {"unknown_field": "makes get_status raise"}
    wait_for_text(browser, "stale", "The data below is stale")


def test_every_offence_has_a_description(create_stored_chain, start_api, browser):
    chain = create_stored_chain(names=get_args(Offence))
    replace_state(chain, banned={index: Ban(offence, 1) for index, offence in enumerate(get_args(Offence))})
    browser.get(start_api(chain))
    wait_for_text(browser, "bans", "epoch 1")
    assert "undefined" not in browser.find_element(By.ID, "bans").text


def test_alarm_of_a_real_audit_reaches_the_dashboard(start_api, browser):
    # Half of the nodes are hostile. In a second era they could capture both groups, and get honest members banned.
    simulation = Simulation(create_small_config({"audit_fraction": 1, "audit_run_epochs": 1, "era_epochs": 1000}))
    for node_id in simulation.monitor.latest_state.assignments[0].era.groups[0]:
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig(("forge", "stall_audits")))
    assert simulation.run_until(lambda: "forgery" in dict(simulation.monitor.latest_state.banned.values()))
    core = next(host.process.core for host in simulation.hosts if not host.adversary)
    assert simulation.run_until(lambda: "forgery" in dict(core.tip.state.banned.values()))
    node = SimpleNamespace(tip=core.tip, archive=core.archive, get_status=core.get_status, fetch_epoch=None)
    node.learner = HashLearner(simulation.config.checkpoint_bytes)
    browser.get(start_api(node))
    wait_for_text(browser, "alerts", f"epoch {core.tip.state.audits.alarms[0].epoch} failed replay")
    wait_for_text(browser, "bans", "attested a forged update")


def test_own_state_and_rank_are_shown_on_a_narrow_screen(create_stored_chain, start_api, browser, monkeypatch):
    monkeypatch.setattr(views, "MAX_OVERVIEW_ROW_COUNT", 2)
    chain = create_stored_chain(names=("ada", "W" * 32, "cyd", "dee")).append_epochs(1)
    replace_state(chain, credits=(1, 1_000_000, 3, 2), banned={1: Ban("forgery", 1)})
    metrics = {"width": 320, "height": 600, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.get(start_api(chain))
    wait_for_text(browser, "leaderboard", "(this node) 4 1")
    for chain.status_fields, expected in (({"group": None}, "waiting for a group"), ({"phase": "banned"}, "is banned")):
        wait_for_text(browser, "state", expected)
    list_overflows = "return [...document.querySelectorAll('html, section')].filter(e => e.scrollWidth > e.clientWidth)"
    assert browser.execute_script(list_overflows) == []


def test_focus_stays_on_a_link_while_the_chain_grows(create_stored_chain, start_api, browser, monkeypatch):
    monkeypatch.setattr(views, "MAX_OVERVIEW_ROW_COUNT", 2)
    chain = create_stored_chain().append_epochs(1)
    browser.get(start_api(chain))
    wait_for_text(browser, "chain", "weights")
    link = browser.find_element(By.CSS_SELECTOR, "#chain a")
    link.send_keys("")
    for _ in range(2):  # The second epoch pushes the focused row out of the table.
        chain.append_epoch()
        wait_for_text(browser, "chain", chain.tip.state.block_hash.hex()[:12])
        assert browser.switch_to.active_element == link


def test_frozen_node_gets_a_warning_before_its_request_times_out(create_stored_chain, start_api, browser):
    chain, can_continue = create_stored_chain(), threading.Event()
    browser.get(start_api(chain))
    wait_for_text(browser, "state", "voting")
    get_status, chain.get_status = chain.get_status, lambda: can_continue.wait(120) and get_status()
    try:
        wait_for_text(browser, "stale", "The node does not answer")
        assert browser.get_log("browser") == []  # A request that times out logs a warning.
    finally:
        can_continue.set()
    WebDriverWait(browser, 120, 0.1).until_not(lambda _: browser.find_element(By.ID, "stale").is_displayed())


def test_curve_starts_at_the_snapshot_of_a_joiner(stored_chain, start_api, browser):
    stored_chain.archive.store.delete_blobs(list_part_digests(stored_chain.archive.read_entry(1).manifest))
    browser.get(start_api(stored_chain))
    list_titles = "return [...document.querySelectorAll('circle')].map(circle => circle.textContent.split(':')[0])"
    expected = ["epoch 4", "epoch 5", "epoch 6"]
    WebDriverWait(browser, 120, 0.1).until(lambda _: browser.execute_script(list_titles) == expected)
    assert browser.find_element(By.ID, "loss-note").text.endswith("at epoch 6")


@pytest.fixture
def show_curve(create_stored_chain, start_api, browser, monkeypatch):
    def show(indices):
        points = [{"epoch": 100 * index, "loss": 1 + 4 / (1 + index) ** 2} for index in indices]
        curve = {"points": points, "stride_epochs": 100, "pending_count": 0, "error": None}
        monkeypatch.setattr(Monitor, "poll_losses", lambda *_: curve)
        browser.get(start_api(create_stored_chain()))
        wait_for_text(browser, "loss-chart", "Epoch\nLoss (nats per token)")

    return show


def test_no_line_crosses_epochs_that_are_not_evaluated_yet(show_curve, browser):
    show_curve([20, 21, 22, 39])
    commands = browser.find_element(By.CSS_SELECTOR, "#loss-chart path").get_dom_attribute("d").split()
    assert [command[0] for command in commands] == ["M", "L", "L", "M"]


def test_late_progress_fills_the_chart(show_curve, browser):
    show_curve(range(40))
    circles = browser.find_elements(By.CSS_SELECTOR, "#loss-chart circle")
    assert circles[-1].rect["y"] - circles[-10].rect["y"] > 30


def test_old_weights_download_through_a_reverse_proxy(stored_chain, start_api, start_proxy, browser, tmp_path):
    url = start_proxy(start_api(stored_chain))
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    browser.get(url)
    wait_for_text(browser, "state", "voting")
    browser.find_element(By.ID, "lookup-epoch").send_keys("2\n")
    wait_for_text(browser, "lookup-result", stored_chain.tips[2].state.block_hash.hex())
    browser.find_element(By.CSS_SELECTOR, "#lookup-result a:last-child").click()
    path = tmp_path / f"loom-{stored_chain.run_id[:12]}-epoch-2.safetensors"
    MeshClient(url, stored_chain.run_id).download_weights(tmp_path / "verified", 2)
    expected = (tmp_path / "verified").read_bytes()
    WebDriverWait(browser, 120, 0.1).until(lambda _: path.exists() and path.read_bytes() == expected)


def test_unknown_figures_are_shown_as_unknown(create_stored_chain, start_api, browser):
    chain = create_stored_chain(final_epoch=2).append_epochs(2)
    chain.append_epoch([(), ()])
    chain.status_fields = {"first_listed_epoch": 7, "unknown_credit_epochs": [8], "is_window_extended": True}
    chain.status_fields["votes_needed"] = 3
    browser.get(start_api(chain))
    wait_for_text(browser, "summary", "3 (2 of 2 trained)")
    assert "8 unknown: skipped by a snapshot\nbefore 7 unknown" in browser.find_element(By.ID, "refusals").text
    assert "Votes needed\n3" in browser.find_element(By.ID, "summary").text
    assert " of " not in browser.find_element(By.ID, "traffic").text
    assert not browser.find_element(By.ID, "traffic-meter").is_displayed()


def test_lookup_names_its_epoch_and_a_refused_download_keeps_the_page(stored_chain, start_api, browser, monkeypatch):
    errors = [ChainError(2, "no peer has the delta"), RestorationPendingError("repeat the request")]

    async def raise_next_error(*arguments):
        raise errors.pop()

    monkeypatch.setattr(Monitor, "poll_losses", lambda *_: {"points": []})
    monkeypatch.setattr("loom_mesh.api.history.History.load_tip", raise_next_error)
    browser.get(start_api(stored_chain))
    wait_for_text(browser, "state", "voting")
    browser.find_element(By.ID, "lookup-epoch").send_keys("2\n")
    wait_for_text(browser, "lookup-result", "weights")
    assert browser.find_element(By.ID, "lookup-result").text.startswith("Epoch 2:")
    browser.find_element(By.CSS_SELECTOR, "#lookup-result a:last-child").click()
    wait_for_text(browser, "download-note", "no peer has the delta")


def test_second_download_does_not_cancel_the_first(stored_chain, start_api, browser, monkeypatch, tmp_path):
    async def load_tip_later(self, epoch, *arguments, **options):
        if not is_restored.is_set():
            raise RestorationPendingError("repeat the request")
        return await load_tip(self, epoch, *arguments, **options)

    is_restored, load_tip = threading.Event(), History.load_tip
    monkeypatch.setattr(Monitor, "poll_losses", lambda *_: {"points": []})
    monkeypatch.setattr(History, "load_tip", load_tip_later)
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    browser.get(start_api(stored_chain))
    wait_for_text(browser, "chain", "weights")
    for epoch in (2, 3):
        browser.find_element(By.CSS_SELECTOR, f"[aria-label='Weights of epoch {epoch}']").click()
    assert browser.find_element(By.ID, "download-note").text.count("preparing") == 2
    is_restored.set()
    WebDriverWait(browser, 120, 0.1).until(lambda _: len(list(tmp_path.glob("*.safetensors"))) == 2)


def test_page_of_a_banned_node_says_that_it_is_outdated(stored_chain, start_api, browser):
    stored_chain.status_fields = {"phase": "banned"}
    browser.get(start_api(stored_chain))
    wait_for_text(browser, "state", "is banned")
    assert "This page is outdated" in browser.find_element(By.ID, "alerts").text


def test_numbers_and_words_stay_whole_on_a_narrow_screen(create_stored_chain, start_api, browser):
    chain = create_stored_chain(names=("ada", "W" * 32, "cyd", "dee")).append_epochs(1)
    replace_state(chain, credits=(1, 1_000_000, 2328, 2), banned={1: Ban("false_accusation", 1)})
    metrics = {"width": 320, "height": 600, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.get(start_api(chain))
    wait_for_text(browser, "leaderboard", "dee")
    list_broken_words = """
        const nodes = [...document.querySelectorAll("td, th, td small")].flatMap((cell) => [...cell.childNodes]);
        return nodes.flatMap((node) => [...(node.data ?? "").matchAll(/\\w+/g)].filter((match) => {
            const range = new Range();
            range.setStart(node, match.index);
            range.setEnd(node, match.index + match[0].length);
            return range.getClientRects().length > 1;
        }).map(([word]) => word));
    """
    assert browser.execute_script(list_broken_words) == []


def test_lookup_on_a_stopped_node_names_the_cause(stored_chain, start_api, browser):
    browser.get(start_api(stored_chain))
    wait_for_text(browser, "state", "voting")
    browser.set_network_conditions(offline=True, latency=0, throughput=0)
    browser.find_element(By.ID, "lookup-epoch").send_keys("2\n")
    wait_for_text(browser, "lookup-result", "Epoch 2: the node does not answer")


def test_ban_keeps_its_node_and_reason_after_the_account_expires(create_stored_chain, start_api, browser, monkeypatch):
    monkeypatch.setattr(views, "MAX_OVERVIEW_ROW_COUNT", 5)
    chain = create_stored_chain(names=("ada", "bob", "cyd", "dee")).append_epochs(1)
    account = create_stored_chain(names=("ann", "ben", "cy", "di", "eve")).tip.state.accounts[4]
    strangers = [ExpiredAccount(bytes([index] * 16), 0, True, ban=ExpiredBan("removal", 1)) for index in range(5)]
    replace_state(chain, expired_accounts={0: (expire_account(account, 0, Ban("forgery", 2)), *strangers)})
    browser.get(start_api(chain))
    wait_for_text(browser, "bans", f"eve {account.identity.public_key.hex()[:8]} attested a forged update, epoch 2")
    assert (
        "Key without an account 04040404 removed by the operator, epoch 1" in browser.find_element(By.ID, "bans").text
    )
    assert "Left or removed 1" in browser.find_element(By.ID, "membership").text
    assert browser.find_element(By.CSS_SELECTOR, "#ban-note a").get_dom_attribute("href") == "v1/credits"


def test_refused_overview_shows_its_error_and_the_stall(stored_chain, start_api, browser, monkeypatch):
    monkeypatch.setattr(views, "describe_overview", Mock(side_effect=ChainError(6, "unproven")))
    stored_chain.status_fields = {"stall_reason": "no source answers"}
    browser.get(start_api(stored_chain))
    wait_for_text(browser, "stale", "unproven; ask another node. Stalled: no source answers.")
