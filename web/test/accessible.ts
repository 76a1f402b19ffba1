import assert from 'node:assert/strict'
import axe from 'axe-core'
import type { Page } from 'playwright-core'

/** The page as it stands fits a small phone, and passes axe's rules on it and on a desktop, light and dark. */
export async function checkAccessible(page: Page): Promise<void> {
  for (const [width, colorScheme] of [
    [320, 'dark'],
    [1280, 'light'],
  ] as const) {
    await page.setViewportSize({ width, height: 800 })
    await page.emulateMedia({ colorScheme })
    assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= width, 'the page scrolls sideways')
    const spilling = await page.evaluate(() =>
      [...document.querySelectorAll('.card, .leg, .transfers tbody tr')]
        .filter((box) => box.scrollWidth > box.clientWidth)
        .map((box) => box.textContent),
    )
    assert.deepEqual(spilling, [], 'something spills out of its box')
    const { violations } = await page.evaluate<axe.AxeResults>(`${axe.source}; axe.run()`)
    assert.deepEqual(
      violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`)),
      [],
    )
  }
}
