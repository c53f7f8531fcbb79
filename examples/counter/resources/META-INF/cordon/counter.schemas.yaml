Request:
  type: object
  required: [counter]
  properties:
    counter: {type: string}
Result:
  type: object
  required: [value]
  properties:
    value: {type: integer, format: int64}
