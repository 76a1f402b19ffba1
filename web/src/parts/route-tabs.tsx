import type { VNode } from 'preact'
import type { Site } from '../data.ts'
import { labelOfLedger } from '../format.ts'
import { onLedger } from '../links.ts'

/** Links to the same page of each route. A cursor is one route's, so the page starts again without its filters. */
export function RouteTabs({ site }: { site: Site }): VNode | null {
  const { routes } = site.network
  if (routes.length === 1) return null
  return (
    <nav class="route-tabs" aria-label="Routes">
      {routes.map(({ name }) => (
        <a
          key={name}
          href={onLedger(name, location.hash.replace(/\?.*/, ''))}
          aria-current={name === site.name ? 'true' : undefined}
        >
          {labelOfLedger(name)}
        </a>
      ))}
    </nav>
  )
}
