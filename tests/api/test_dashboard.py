"""Drives the dashboard in headless Chromium, where it and ChromeDriver are installed."""

import os
import shutil

import pytest
from msgspec.structs import replace
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

MARKUP_NAME = "<img src=x onerror=alert(1)>"


@pytest.fixture
def browser():
    chromium, chromedriver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (chromium and chromedriver):
        (pytest.fail if os.environ.get("CI") else pytest.skip)("requires chromium and chromedriver on PATH")
    options = webdriver.ChromeOptions()
    options.binary_location = chromium
    for flag in ("headless", "disable-gpu", "disable-background-networking", "disable-component-update"):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if hasattr(os, "geteuid") and os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options=options, service=webdriver.ChromeService(chromedriver)) as driver:
        yield driver


def wait_for_text(browser, element_id, text):
    WebDriverWait(browser, 120, 0.1).until(lambda _: text in browser.find_element(By.ID, element_id).text, text)


def test_dashboard_follows_the_chain_and_shows_names_as_text(create_stored_chain, start_api, browser):
    chain = create_stored_chain(names=(MARKUP_NAME, "bob", "cyd", "dee")).append_epochs(3)
    browser.get(start_api(chain))
    wait_for_text(browser, "chain", chain.tip.state.block_hash.hex()[:12])

    chain.append_epoch()
    chain.tips[-1] = chain.tip._replace(state=replace(chain.tip.state, banned=(0,), credits=(1, 2, 9, 3)))
    chain.status_fields = {"stall_reason": "no quorum", "audit_alarm_epochs": [2], "credit_refusals": {1: "too late"}}
    loss = chain.learner.compute_validation_loss(chain.learner.get_weights(chain.tip.checkpoint))
    wait_for_text(browser, "loss-note", f"{loss:.3f} at epoch 4")
    wait_for_text(browser, "bans", MARKUP_NAME)
    wait_for_text(browser, "alerts", "epoch 2 failed replay.\nStalled: no quorum")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#loss-chart circle")) == 5
    assert browser.find_element(By.ID, "leaderboard").text.splitlines()[::3] == ["cyd 2 9", f"{MARKUP_NAME} 0 1"]
    assert browser.find_element(By.ID, "refusals").text == "1 too late"
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert browser.get_log("browser") == []

    chain.status_fields = {"unknown_field": "makes get_status raise"}
    wait_for_text(browser, "alerts", "The data below is stale")
