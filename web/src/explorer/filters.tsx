import type { ComponentChildren, VNode } from 'preact'
import { useLayoutEffect, useState } from 'preact/hooks'
import { routeName } from '../format.ts'
import { withQuery } from '../links.ts'
import { type Choices, statuses } from './query.ts'

type Props = { name: keyof Choices; label: string; choices: Choices }

/** A change goes into the URL, and starts again from the first page. */
const choose = (name: keyof Choices, value: string): void =>
  location.assign(withQuery(location.hash, { [name]: value, cursor: [] }))

export function Filters({ choices }: { choices: Choices }): VNode {
  return (
    <div class="filters">
      <Select name="route" label="Route" choices={choices}>
        <option value="">Both ways</option>
        <option value="deposits">{routeName('deposits')}</option>
        <option value="payouts">{routeName('payouts')}</option>
      </Select>
      <Select name="status" label="Status" choices={choices}>
        <option value="">Any</option>
        {Object.entries(statuses).map(([value, { label }]) => (
          <option key={value} value={value}>
            {label}
          </option>
        ))}
      </Select>
      <Day name="from" label="First day" choices={choices} />
      <Day name="to" label="Last day" choices={choices} />
    </div>
  )
}

function Select({ name, label, choices, children }: Props & { children: ComponentChildren }): VNode {
  return (
    <div>
      <label for={`filter-${name}`}>{label}</label>
      <select id={`filter-${name}`} value={choices[name]} onChange={({ currentTarget }) => choose(name, currentTarget.value)}>
        {children}
      </select>
    </div>
  )
}

/** Typing 2027 passes through the years 2, 20 and 202, which the field keeps to itself. */
function Day({ name, label, choices }: Props): VNode {
  const [typed, setTyped] = useState<string>(choices[name])
  useLayoutEffect(() => setTyped(choices[name]), [choices[name]])
  function onInput({ currentTarget: { value, validity } }: { currentTarget: HTMLInputElement }): void {
    setTyped(value)
    if (validity.valid || value === '') choose(name, value)
  }
  return (
    <div>
      <label for={`filter-${name}`}>{label}</label>
      <input id={`filter-${name}`} type="date" min="2000-01-01" max="9999-12-31" value={typed} onInput={onInput} />
    </div>
  )
}
