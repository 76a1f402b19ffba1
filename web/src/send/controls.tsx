import type { ComponentChildren, VNode } from 'preact'
import type { Fields } from './problems.ts'

type SubmitProps = { busy?: string; isOff?: boolean; value?: string; children: ComponentChildren }

/** The button is never `disabled`, because that would lose the keyboard focus. */
export function Submit({ busy, isOff, value, children }: SubmitProps): VNode {
  return (
    <button
      type="submit"
      class={busy ? 'primary working' : 'primary'}
      value={value}
      aria-disabled={isOff || !!busy}
      aria-live="polite"
    >
      {busy ?? children}
    </button>
  )
}

/** One of the form's texts, with what is wrong with it. */
export type Entry = { name: keyof Fields; value: string; problem?: string; isLocked: boolean; set(value: string): void }

/** It needs a label, a {@link Problem}, and an element with the ID NAME-hint. */
export function Input({ name, value, problem, isLocked, set, placeholder }: Entry & { placeholder?: string }): VNode {
  return (
    <input
      id={name}
      value={value}
      placeholder={placeholder}
      readOnly={isLocked}
      inputMode={name === 'amount' ? 'decimal' : 'text'}
      maxLength={256}
      autocomplete="off"
      autocapitalize="off"
      spellcheck={false}
      aria-invalid={problem !== undefined}
      aria-describedby={`${name}-problem ${name}-hint`}
      onInput={({ currentTarget }) => set(currentTarget.value)}
    />
  )
}

export function Problem({ name, problem }: Entry): VNode {
  return (
    <small class="problem" id={`${name}-problem`} aria-live="polite">
      {problem}
    </small>
  )
}

export function Field({ label, hint, ...entry }: Entry & { label: string; hint: string; placeholder?: string }): VNode {
  return (
    <div class="field">
      <div class="label">
        <label for={entry.name}>{label}</label>
        <small id={`${entry.name}-hint`}>{hint}</small>
      </div>
      <Input {...entry} />
      <Problem {...entry} />
    </div>
  )
}

type SwitchProps = { title: string; hint: string; isOn: boolean; isLocked: boolean; set(isOn: boolean): void }

export function Switch({ title, hint, isOn, isLocked, set }: SwitchProps): VNode {
  return (
    <label class="switch">
      <span>
        <strong>{title}</strong>
        <small>{hint}</small>
      </span>
      <input type="checkbox" checked={isOn} disabled={isLocked} onChange={({ currentTarget }) => set(currentTarget.checked)} />
    </label>
  )
}
