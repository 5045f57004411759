// Builds and updates elements. Every string enters the document as a text node or an attribute.

/**
 * @param {string} tag
 * @param {string | Record<string, string>} attributes A string is the class.
 * @param {Content[]} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    if (value) element.setAttribute(name, value);
  }
  for (const child of children) if (child) element.append(child);
  return element;
}

/** @param {Node} node */
const getKey = (node) => `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;

/**
 * Makes the children of parent equal to the given ones. It leaves nodes with the same tag and data-key in the document,
 * which preserves focus, selection and scroll positions.
 * @param {Node} parent
 * @param {Content[]} children
 */
export function updateChildren(parent, children) {
  const expectedNodes = children.flatMap((child) => (child ? [typeof child === "string" ? new Text(child) : child] : []));
  const existingByKey = Map.groupBy(parent.childNodes, getKey);
  const nodes = expectedNodes.map((expected) => {
    const existing = existingByKey.get(getKey(expected))?.shift();
    if (existing) updateNode(existing, expected);
    return existing ?? expected;
  });
  for (const unused of [...existingByKey.values()].flat()) unused.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

/** @param {Node} existing @param {Node} expected */
function updateNode(existing, expected) {
  if (existing.isEqualNode(expected)) return;
  if (!(existing instanceof Element && expected instanceof Element)) {
    existing.nodeValue = expected.nodeValue;
    return;
  }
  for (const name of existing.getAttributeNames()) if (!expected.hasAttribute(name)) existing.removeAttribute(name);
  for (const { name, value } of expected.attributes) {
    // The content security policy forbids setting the style attribute directly.
    if (name === "style" && existing instanceof HTMLElement) existing.style.cssText = value;
    else if (existing.getAttribute(name) !== value) existing.setAttribute(name, value);
  }
  updateChildren(existing, [...expected.childNodes]);
}
