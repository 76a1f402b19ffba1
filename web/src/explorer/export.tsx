import type { VNode } from 'preact'
import { useContext } from 'preact/hooks'
import { Icon } from '../parts/icon.tsx'
import { Visit } from '../visit.ts'

/** The browser streams the API's file to disk, so it may be of any size. */
export function Export({ urlAt }: { urlAt(replica: string): string }): VNode {
  return (
    <a class="button" href={urlAt(useContext(Visit).site?.api[0] ?? '')} download>
      <Icon name="download" /> Export CSV
    </a>
  )
}
