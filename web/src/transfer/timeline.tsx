import type { Transfer } from '@trestle/sdk'
import { moment } from '../format.ts'
import { Icon } from '../parts/icon.tsx'
import { stepsOf } from '../story.ts'

const marks = { done: 'check', turned: 'back', held: 'pause', now: undefined, later: undefined } as const
const spoken = { done: 'Done', turned: 'Done', held: 'On hold', now: 'Under way', later: 'To come' }

export function Timeline({ transfer }: { transfer: Transfer }) {
  return (
    <ol class="timeline" aria-label="Timeline">
      {stepsOf(transfer).map(({ title, state, detail, progress, time }, index) => (
        <li key={index} class={state} aria-current={state === 'now' ? 'step' : undefined}>
          <span class="mark" role="img" aria-label={spoken[state]}>
            {marks[state] && <Icon name={marks[state]} />}
          </span>
          <div>
            <strong>{title}</strong>
            {state !== 'later' && <small>{[detail, time && moment(time)].filter(Boolean).join(' · ')}</small>}
            {state === 'now' && progress && <progress value={progress.have} max={progress.need} aria-label={title} />}
          </div>
        </li>
      ))}
    </ol>
  )
}
