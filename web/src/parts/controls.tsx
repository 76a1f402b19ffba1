import type { ComponentChildren } from 'preact'
import type { Fields } from '../form.ts'

/** The button is never `disabled`, because that would lose the keyboard focus. */
export function Submit({
  busy,
  isOff,
  value,
  children,
}: {
  busy?: string
  isOff?: boolean
  value?: string
  children: ComponentChildren
}) {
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

type FieldProps = {
  name: keyof Fields
  label: string
  value: string
  placeholder?: string
  problem?: string
  isLocked: boolean
  set(value: string): void
  children?: ComponentChildren
}

export function Field({ name, label, value, placeholder, problem, isLocked, set, children }: FieldProps) {
  return (
    <div class={`field ${name}`}>
      <div class="label">
        <label for={name}>{label}</label>
        <small id={`${name}-hint`}>{children}</small>
      </div>
      <div class="control">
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
      </div>
      <small class="problem" id={`${name}-problem`}>
        {problem}
      </small>
    </div>
  )
}
