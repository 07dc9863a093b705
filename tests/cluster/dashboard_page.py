"""The dashboard of a LocalCluster, in a browser."""
import os

from local_cluster import eventually
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys


class Dashboard:
    def __init__(self, browser, cluster, index=0):
        self.browser, self.cluster = browser, cluster
        self.address = f"http://127.0.0.1:{cluster.address(index)['api_port']}/"
        browser.get(self.address)
        browser.execute_script("sessionStorage.clear(); localStorage.clear()")
        browser.refresh()

    def sign_in(self, token=None):
        self.type("#token", (token or self.cluster.admin_token()) + Keys.ENTER)
        eventually(lambda: self.text("#who"))
        return self

    def go(self, path):
        self.browser.get(f"{self.address}#/{path}")

    def find(self, selector):
        return eventually(lambda: self.browser.find_elements(By.CSS_SELECTOR, selector))[0]

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)"
        return self.browser.execute_script(script, selector)

    def text(self, selector):
        return " ".join(self.texts(selector))

    def expect(self, selector, wanted):
        """Waits for these texts if `wanted` is a list, and otherwise for a text that contains it."""
        read = self.texts if isinstance(wanted, list) else self.text
        try:
            eventually(lambda: read(selector) == wanted if read == self.texts else wanted in read(selector))
        except AssertionError:
            raise AssertionError(f"{selector} holds {read(selector)!r}, not {wanted!r}") from None

    def type(self, selector, text):
        self.find(selector).send_keys(Keys.CONTROL, "a", Keys.NULL, text)

    def click(self, selector):
        self.find(selector).click()

    def follow(self, text):
        eventually(lambda: self.browser.find_elements(By.LINK_TEXT, text))[0].click()

    def choose(self, *files):
        self.find("#picker").send_keys("\n".join(map(str, files)))

    def press(self, *keys):
        if self.browser.execute_script("return parent !== window"):
            self.await_keys()
        ActionChains(self.browser).send_keys(*keys).perform()

    def await_keys(self):
        """A frame has a process of its own, and takes the focus before the browser sends it the keys."""
        self.browser.execute_script(
            "window.gotKey = false; addEventListener('keydown', () => { window.gotKey = true; }, true)")

        def gets_a_harmless_key():
            ActionChains(self.browser).key_down(Keys.SHIFT).key_up(Keys.SHIFT).perform()
            return self.browser.execute_script("return window.gotKey")

        eventually(gets_a_harmless_key)

    def tab_to(self, name):
        """Presses Tab until the focus is on the element with that accessible name."""
        for _ in range(60):
            if self.browser.switch_to.active_element.accessible_name == name:
                return
            self.press(Keys.TAB)
        raise AssertionError(f"Tab never reached {name!r}")

    def stored(self, storage):
        """The keys of all that the browser keeps, but for the cluster's bookmark."""
        keys = self.browser.execute_script(f"return Object.keys({storage})")
        return [key for key in keys if not key.startswith("ringcheck-bookmark ")]

    def screenshot(self, name):
        """For a look at the pages, if $RINGCHECK_SCREENSHOTS names a folder."""
        if folder := os.environ.get("RINGCHECK_SCREENSHOTS"):
            self.browser.save_screenshot(f"{folder}/{name}.png")

    def errors(self):
        """What the console has said since the last call, apart from refused requests to the API."""
        return [entry["message"] for entry in self.browser.get_log("browser")
                if not (entry["source"] == "network" and "/api/v1/" in entry["message"])]
