import { useLayoutEffect, useRef, useState } from 'preact/hooks'
import { clock } from '../format.ts'

/** Points are [milliseconds, value], oldest first. `style` is a class that gives the colour and the dashes. */
export type Series = { name: string; style: string; points: [number, number][] }

type Props = {
  label: string
  series: Series[]
  format: (value: number) => string
  /** For samples of separate periods, which may have gaps between them. */
  dotted?: boolean
}

const height = 200
const margin = { top: 10, right: 10, bottom: 26, left: 58 }

/** Returns round axis steps that start at zero, so that the chart does not exaggerate differences. */
function ticksUpTo(most: number): number[] {
  const rough = Math.max(most, 3) / 3
  const power = 10 ** Math.floor(Math.log10(rough))
  const step = power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10)
  return Array.from({ length: Math.floor(Math.max(most, 2) / step) + 2 }, (_, index) => index * step)
}

export function Chart({ label, series, format, dotted }: Props) {
  const frame = useRef<HTMLElement>(null)
  const [width, setWidth] = useState(300)
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => entry && setWidth(entry.contentRect.width))
    if (frame.current) observer.observe(frame.current)
    return () => observer.disconnect()
  }, [])

  const points = series.flatMap((each) => each.points)
  const end = Math.max(...points.map(([time]) => time))
  const start = Math.min(end - 120_000, ...points.map(([time]) => time))
  const ticks = ticksUpTo(Math.max(...points.map(([, value]) => value)))
  const floor = height - margin.bottom
  const x = (time: number) => margin.left + ((time - start) / (end - start)) * (width - margin.left - margin.right)
  const y = (value: number) => floor - (value / (ticks.at(-1) ?? 1)) * (floor - margin.top)
  const latest = ({ points }: Series) => points.at(-1)?.[1]

  return (
    <figure class="chart" ref={frame}>
      <svg height={height} role="img" aria-label={`${label}, from ${clock(start)} to ${clock(end)}`}>
        {ticks.map((tick) => (
          <g key={tick} class="tick">
            <line x1={margin.left} x2={width - margin.right} y1={y(tick)} y2={y(tick)} />
            <text x={margin.left - 8} y={y(tick) + 4} text-anchor="end">
              {format(tick)}
            </text>
          </g>
        ))}
        {(['start', 'middle', 'end'] as const).map((anchor, index) => (
          <text key={anchor} x={x(start + ((end - start) * index) / 2)} y={height - 6} text-anchor={anchor}>
            {clock(start + ((end - start) * index) / 2)}
          </text>
        ))}
        {series.map(({ name, style, points }) => (
          <g key={name} class={`series ${style}`}>
            <polyline points={points.map(([time, value]) => `${x(time)},${y(value)}`).join(' ')} />
            {points.slice(dotted ? 0 : -1).map(([time, value]) => (
              <circle key={time} cx={x(time)} cy={y(value)} r="3">
                <title>{`${name} at ${clock(time)}: ${format(value)}`}</title>
              </circle>
            ))}
          </g>
        ))}
      </svg>
      <figcaption>
        {series.map((each) => {
          const value = latest(each)
          return (
            <span key={each.name} class={`series ${each.style}`}>
              <i /> {each.name} <strong>{value === undefined ? 'none yet' : format(value)}</strong>
            </span>
          )
        })}
      </figcaption>
    </figure>
  )
}
